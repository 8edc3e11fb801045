# audit-new-1: "holds a full copy" left out the audit log

## How it showed
Found by a tester of the operator's tools. Each site in turn was given an empty disk, after `status` had said that the last one held a full copy, as the guide to encrypting disks says. 57,506 of 72,895 audit records were lost.

## Cause
`backfilled` added up the shards. The audit log is fetched apart from them, and took ten times as long.

## Fix
A node says `backfilled` only once it has fetched the audit log too, and a full backup waits for that.

## Tests
`TestASiteThatSaysItHoldsAFullCopyHasTheAuditLog`.

## Cost
`backfilled` comes at least half a second after a start, and one second later for each 7,000 missing records on a link of 60 ms. A full backup is 503 until then.

## What the first fix missed
A tester of the fix healed a site that had served 40,000 reads while it was cut off. All three said that they held a full copy while it alone had those records, since a process caught up only once.
A node now also waits for each other node that has been away, or that says it has more. `TestALogIsNotCurrentUntilItHasTheRecordsOfASiteThatWasCutOff`. So `backfilled` is false for a moment whenever a link returns.
The guide said to ask only the site that had been away. A second tester showed that it rightly holds a full copy while the others still lack its records, and lost none when all three were asked. The guide now says to ask all three.
