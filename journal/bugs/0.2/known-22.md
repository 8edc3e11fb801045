# known-22: two bad disks lose an edit that the third site never heard of

Found by an independent check of f9f5be0.

## How it showed
A and B acknowledge x while C is cut off. Both then start on old or empty disks, the three form a view, and x is gone. C logs a warning.
It was a known issue of f9f5be0. An independent check of [replication-4](replication-4.md)'s fix found that part of what that left was chosen, and not forced.

## Cause
The edit was on just those two disks. No rule can bring it back, so all that can be asked is that the sites wait for an operator.
They waited only if both disks were empty or replaced, or if C knew of a commit that was missing. They did not wait merely because two disks were known to be old.

## Fix
Now they do ([the rule](../../decisions/protocol-in-full.md#two-bad-disks), in `core/view/old_disks.go`), and `status` names the two sites and the override.
A disk is known to be old if `disk restore` marked it, or if it lacks a vote or a promise that a running C had from it. Its replica writes that down, since catching up hides it.
They still go on if C is one of two voters, or if C heard one of them at work less than 15 s before the first restarted. Before, C could have been cut off for a week.

## What is left, and why no rule can have it all
In each of these x is lost. Each has a twin run without x, in which every site starts on the same bytes and gets the same messages, and so does the same.

1. **C has restarted too, and at most one disk is marked or empty.** In the twin all three stop when the copies are taken. That is a power cut, or a full restore made with other tools, perhaps with one disk lost. It must go on unaided.
2. **C has kept running, and one copy is unmarked and no older than what C last heard of it.** Say that it is A's. In the twin A stops when its copy is taken, and later starts on its own disk.
   B alone has a bad disk, and the contract says that no operator step is needed.
3. **C was cut off for less than 15 s before the first restart.** The twin is replication-4's reproduction: C is cut off, A and B are killed and given a marked copy and an empty disk, and the three must go on unaided.
   Send x between the cut and the kill. A and B must acknowledge it (promise 6), nothing reaches C, and their disks are then replaced by the same bytes. So a rule that passes the reproduction loses x.
   A lease would close that only if A and B acknowledged nothing, whenever C falls silent, for as long as it takes to restore a disk and start a node. That breaks promise 6 with one fault.
4. **C promised a shard's founding and never installed it, and both other disks are empty.** The twin is a founding that failed. The model found this one.

In 1, 2 and 4 a wait would break the contract. In 3 the twin has two bad disks, so the contract would allow one, and only the reproduction forbids it.
To close 3, have `outOfTouch` always hold beside two restarted sites, and give that test an override. Short of that, only the length of the window is a choice.
It is the time after which a silent site is retired. The reproduction needs about a second, and more on a busy machine.

## Tests
The scenarios `two-old-disks-unheard-edit`, `two-old-disks-of-an-earlier-view`, `two-restored-disks` and `two-restored-disks-beside-a-voter`; `TestTwoOldDisksWaitUnlessAViewHasMadeUpForOne`;
and on real processes `TestTwoRestoredDisksWaitForTheEditThatTheThirdSiteMissed`. `TestOldDisksUnderFaults` ends with this fault, and there are seven new mutants. Replication-4's reproduction is unchanged.
The model has a mode in which every old disk is marked and C is out of touch, and no committed entry may then be lost. It has no time, so the 15 s are checked only in the simulator.

`TestBugTwoOldDisksLoseAnEditThatTheThirdSiteNeverHeardOf` is case 2, and is expected to fail.

## Cost
Two sites that start on disks known to be old or empty now need an override, or one good disk, even if the third missed nothing: whenever it has restarted too, or they were away for 15 s.
The hard state has two new fields, and so has the answer to a probe. Those are empty while all is well.

## Tried and failed
To end the mark at the disk's first promise. That view change may fail, and the second disk go bad afterwards: the model's weakening `PromiseEndsOldMark`.
To end it only at the install would leave a full restore waiting if just one site had installed its first view.

## Closing the 15 s
Case 3 above is now closed: two disks that are known to be old or empty always wait, unless C is one of two voters. The clocks that measured the window are deleted.
C always shows the votes that it has had. We first showed them only for a site that C did not hear at work, to keep two vectors out of its answers to probes.
The new scenario lost an edit that way: two sites restarted before C had missed them, and a promise then hid that their disks were old.

Replication-4's reproduction and the scenario `two-restarted-voters` now require the wait, give an override, and then check for the edit as before.
`TestOldDisksUnderFaults` allowed its two bad disks to go on or to wait, and now requires the wait. `two-old-disks-just-after-a-cut` is case 3, and has a mutant.
The two scenarios in which C knows of a lost entry now wait before any promise. Each has a twin, `…-one-unknown`, that still reaches the later check.
Cases 1, 2 and 4 are [limits](../../../docs/limits.md#what-no-build-can-fix).
[The seal](../../decisions/seal.md) narrows 1 and 2: a node marks an old copy by itself, unless it has rebooted or run on another disk since the copy was taken.
