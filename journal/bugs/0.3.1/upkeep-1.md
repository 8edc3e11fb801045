# upkeep-1: a disk from before a restore lifted a confirmed wall

## How it showed
Found by a tester of the operator's tools. One node started on its disk from before a restore of the whole cluster. Its shares, and its lifting of a wall, then held at every site.

## Cause
Nodes take the union of their lists, and a record did not say which restores it followed.

## Fix
A record's maker now names the last restore, and a restore has a [cutoff](disks-7.md). A share or the lifting of a wall from before it is void unless the backup had it. Walls and revocations from that time still spread, which only shuts out. Their cutoffs void nothing that was made after the restore.

## Cost
Restores are ordered by the clocks of the machines that made them. Records that release 0.3 made name no maker, so they go by their dates: a later tester found that those still came back (rescue-3).

## Tests
`TestADiskFromBeforeARestoreLetsNobodyIn`.
