# security-15: acts that were done had no audit record

Found by an independent check of f9f5be0.

Also part of known-38.

## How it showed
A node was killed 600 ms after an erasure, or 10 s into a read. Neither was in the log.

## Cause
A record was made when its handler returned.

## Fix
Every audited call is recorded before the first byte of its answer. An administrator's act, and a share, are recorded, and written to disk, before they are done.
If such an act is then refused, or its outcome is unknown, a record with the action `outcome` follows.

## Tests
`TestActsOutliveAKillInTheAuditLog`, `TestActIsRecordedBeforeItIsDoneAndItsRefusalAfter`.

## Cost
Those acts wait for the disk before, and not after; a share now waits too. They go ahead if the disk takes over half a second, so that nothing keeps a revocation back.
[known-38](known-38.md) has the rest.

## Found by an independent check
A replace that finds no match is now recorded as an opening: `TestReplaceThatFindsNothingIsRecordedAsAnOpening`. What a cut-off site had not sent has `TestUnfixableAuditLogLosesAReadAtACutOffSiteWithItsDisk`.
