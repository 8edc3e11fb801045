# K27: an overloaded node acknowledges almost nothing

**Open.** Known from the project's own documents and journal.

## How it shows
Offered three times its ceiling, a node soon acknowledges 0% of that ceiling. Promise 15 is not kept.

## Cause
Each shard's inbox takes 8,192 requests, and all share one loop. Together they hold more than a caller's 3.3 s of work, and an edit whose caller has gone is still logged.

## Fix
[Admission](../../admission.md) was built and taken back. Nothing new was tried.

## Test
`TestBugAnOverloadedNodeAcknowledgesAlmostNothing` is marked as expected to fail.
It runs three real loops and their replicas on virtual time. Each entry costs its loop 0.5 ms, some seven times the real cost, in 4 shards for 64. `TestALoadBelowTheCeilingIsAcknowledgedWithOrWithoutTheThirdSite` is the control.
