# replication-5: restoring a backup that was begun while a site was down dropped the newest copy

Found by an independent check of f9f5be0.

## How it showed
Two copies were saved while the third site was retired, and the third once it was back. Restored, the first two formed a view at once. The third's edits were dropped, and it exited.

## Cause
That of [replication-4](replication-4.md): two restarted voters were a quorum.

## Fix
The same. Three restored disks form only a view of all three, which starts from the newest. That needs no mark on the disk, so it holds for copies made with any tool.

## Tests
`TestABackupBegunWhileASiteWasDownRestoresFromItsNewestCopy` (the reproduction), and the scenario `two-restarted-voters`.

## Cost
A restore needs a node at every site, if only on an empty disk, or an override.

## Independent check
The reproduction is unchanged, and passes.
