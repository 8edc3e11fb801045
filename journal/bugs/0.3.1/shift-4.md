# shift-4: a long-dead node let a restored cluster open with no confirmation

Found by a tester of the operator's tools.

## How it showed
A node of a group died before a backup. Every other node was later restored, and it booted with them. The cluster opened at once, and a revoked person could read.

## Cause
Any list that was not restored or blank passed for one that had every revocation.

## Fix
If two sites have restored or blank disks, a confirmed record may be on neither. A list that is in use then spares the confirmation only if its node serves a shard, which shows that the data has gone on too.
A node that starts on its own disk now makes this check as well, so that it lets nobody in first.

## Cost
A confirmation is also asked for if two sites are restored and the third restarts with them. A node that is not stopped for a restore, or whose old disk is allowed to serve beside two restored ones, still spares it.

## Test
`TestANodeThatWasDeadAtTheBackupDoesNotOpenARestoredCluster`.
