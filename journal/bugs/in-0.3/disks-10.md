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

## What is left
Let both old processes run on, cut off from c. Start a and b again on copies of their disks, on machines that are the same in all that a process can read.
All that c and the new processes can read or hear is then just what it would be if a and b had lost power and rebooted. In that case they must go on with no operator.
All that the old pair can hear is just what it would be if c had been lost, and then they must go on too. So both go on. To prevent it, either every power cut at two sites needs an operator, or two sites cannot work without the third.

An independent check agreed that no build can prevent that, and that this one leaves more. It knows a machine only by its peer address, or by its host name if that address has no host.
A machine's ID or the directory's inode would catch more copies, and call for more overrides. So what is left is any copy at its old address, beside an empty disk too, and an override that is given while the old pair runs.
So is a copy that an earlier release wrote, which has no address, and a third site that has moved too: three new addresses are taken for a move of the whole cluster. The old pair is fenced as soon as either reaches c. Edits that only it acknowledged are then on its disks alone.

## Cost
Moving two sites to new addresses at once now takes an override, which loses nothing if the disks are current. Two new fields in the hard state, and one topic. An earlier build ignores all three, and behaves as before.

## Tests
`TestTwoReplacedSitesWaitForAnOverrideAndTheirOldProcessesAreFenced` and `TestADisplacedProcessIsNotListenedToAndNoSecondSiteIsDisplaced`.
`TestBugCopiesAtTheirOldAddressesFormASecondCluster` shows what is left.
