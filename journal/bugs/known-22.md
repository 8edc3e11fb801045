# known-22: two bad disks lose an edit that the third site never heard of (open)

## How it showed
A and B acknowledge x while C is cut off. Both then start on old or empty disks, the three form a view, and x is gone. C logs a warning.

## Cause
The edit was on just those two disks. No rule can bring it back, so all that could be asked is that the sites wait for an operator.

## Fix
They do wait if both disks are empty, if C has kept running and knows of a commit that is missing, or if the registrations name other disks for both ([replication-4](replication-4.md)). These cases are left, and in each x is lost:

1. **C has restarted too.** Take the run in which all three stop at the moment of the older copy's last write, or of C's if that is later, and start on the same three disks. That is a full restore, or a power cut, or one of them with one disk lost. It must go on unaided.
2. **C has kept running, and at least one of the two disks is no older than what C last heard of it.** Say that it is A's. Take the run in which A stops when its copy is taken and later starts on its own disk, so that x is never sent, and B alone has a bad disk.
   C has had the same messages, and A and B start on the same bytes. So every site does the same in both runs. In that one there is one bad disk, and the contract says that no operator step is needed, and that a node is ready in 3 s.
   This takes in an empty disk beside such a copy: the empty one knows that it is empty, but its neighbour cannot know that it is a copy.
   It does not take in a copy that `disk restore` has marked: if the other bad disk is marked too, or empty, that is case 3.
3. **C has kept running, and can see that both disks have gone back**, one of them perhaps to nothing. Take the run in which A and B stop just after C last heard them. Again no site can tell the two apart, and in that one C has every edit.

In 1 and 2 a wait would break the contract, so no fix exists. In 3 there is a choice, since that run has two bad disks as well: always wait, or never.
The reproduction of replication-4 is that very run, and requires the three to carry on from C without an override. So they never wait.

## Tests
`TestBugTwoOldDisksLoseAnEditThatTheThirdSiteNeverHeardOf` is case 2, and is expected to fail. The model checks that what C has voted for, or heard to be committed while it keeps running, outlasts two bad disks.

## Cost
None.

## Independent check
Cases 1 and 2 hold: the double faults in which the contract lets writes wait do not include two restarts with one bad disk. Case 2 claimed too much, since a restored disk does know that it is a copy.
So for restored disks, as in all of case 3, the loss is chosen and not forced. To wait there would prevent it, at the price of an override whenever two sites are put back on copies.
