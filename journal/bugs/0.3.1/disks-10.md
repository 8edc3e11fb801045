# disks-10 (K20): two replaced sites made a second cluster

## How it showed
Our limits warned of it, and a tester showed it. Site c lost touch with a and b. A new a was started on a copy of its disk, and a new b on an empty one. Both pairs acknowledged edits, and 20 million tokens of 15 were spent. After the heal, both went on.

## Cause
- The copy looked like a disk that had been through a reboot, so the view change saw only one bad disk.
- Site c took messages from both processes of a name, and sent every answer to the later. So the old pair never saw the registrations that would have fenced it.

## Fix
- A disk records its peer address. Two sites that are relocated or blank wait for an override, since both may have left a process behind.
- A node listens to one process of a name. It does not turn to a later one while it hears two at another site, so if it can hear the old pair, it stays with them.
- The earlier process is sent the node's statuses on its own connection. They can only fence it: they prove no freshness, and it is sent no walls or revocations. It stays fenced if the link fails again, and `status` says why.

At first a new directory counted too. But two processes on one machine cannot share an address, so that refused a harmless move.

Having a fenced process exit was the other choice. Its supervisor would start it again, as the later process, and the two would take turns.

## The second fix (copies-4)
A tester found three ways round the address: the third site has a new one too, the copy is from 0.3 and records none, or the copy has its old one on another machine. One fact was too few, and it lay only on the disk that is in doubt.

- A location is now the machine (host name and machine ID), the peer addresses, and the directory's path, inode and time of birth.
- Every member records every member's as it installs a view, and the latest record counts. So the third site knows where a copy's original ran.
- A site with no record is taken for a copy, unless the seal of its 0.3 process lay beside it at the first start, or it has a file that was born before that process started. Its ballots give that time.
  At first only the seal counted. A tester showed that a power cut during an upgrade then needed an override (`rivals-3`), and that a third site which had rebooted so passed for a copy, and joined two others (`rivals-6`).
- The law: **two sites that have both moved further than the third wait.** Moves are ordered: none, a new address, a new machine, other files.
- A node holds a proposal of 0.3 to the same rule, if it has heard both other participants.

That also ends a needless wait. If a whole cluster had moved and only one site installed the first view, the other two still looked relocated.

## What is left
Each case has a twin in which the sites must go on, and which is the same in all that a running process can read or hear. The old pair always sees just what it would if c had been lost, so it must go on.

| the new cluster | its twin |
| --- | --- |
| A replacement has its original's machine name and ID, address and path, as a cloned machine in another network has. | That site lost power, and came back on a copy of its disk. By the contract the same command line then needs no operator. |
| The third site is moved in the same way as one of the others: say all three are copied. | The cluster was stopped and moved, or copied for a rehearsal. |
| An override is given while the old pair runs. | It was ended first, as the message says. |
| A disk of 0.3, of which no site has a record, is an image of its whole volume, or its files have no true times of birth. | It was upgraded across a reboot. |
| The replacements run 0.3, which shows no location. | Two nodes of 0.3 rebooted during an upgrade. |

To prevent the first, either every power cut at two sites needs an operator, or two sites cannot work without the third. An independent check agreed with that for clones of whole volumes, and with the rows on an override and on 0.3.
It found two cases to be choices. A copy of the files at the same path has another inode, and two such copies are two bad disks, for which a wait is allowed. So is a wait after all three sites have been copied. We let both go on, as 0.3 does.
They stay choices: the contract lets a node start on a copy of its disk with no operator, and a test demands that of two.
More facts, such as a network card's address, would catch more clones, but none catches all, and those change in an ordinary restart of a container.
The old pair is fenced as soon as either reaches c. Edits that only it acknowledged are then on its disks alone.

## Cost
Moving two sites at once takes an override, which loses nothing if the disks are current.
New fields in the hard state and in a probe's answer, one record of the node, and one topic. An earlier build ignores them all.

## Tests
`TestTwoSitesThatHaveMovedFurtherThanTheThirdWaitForAnOverride`, `TestACopyHasNoFileFromBeforeItWasTaken`, `TestAProposalOfTheLastReleaseMakesNoSecondCluster` and `TestADisplacedProcessIsNotListenedToAndNoSecondSiteIsDisplaced`.
On real processes, `TestTwoReplacedSitesWaitForAnOverrideAndTheirOldProcessesAreFenced` and `TestTwoReplacedSitesWaitThoughTheThirdHasANewAddress`.
`TestBugExactClonesOfTwoMachinesFormASecondCluster` shows what is left.
