# A copy that had erased a document on hearsay was set aside

Fixed. It was the second form of `set-aside-1`, and seed 19 of `TestErasingUnderFaults` met it whenever the timing of checkpoints suited.

## How it showed
A learner erased a document on a donor's word, ahead of its logs. All three sites then restarted without seals, which begins a timeline. The learner stopped, and its node kept the copy for the operator, with a false warning of lost edits.

## Cause
Two facts had one answer. The copy may not enter that timeline, which may have undone the erasure. But it holds nothing that the timeline lacks, so there is nothing to keep or to warn of.

## Fix
If only the hearsay keeps it out, the replica stops with `ErrErasedAhead`. Its node then treats the copy like a damaged one: it erases it once the other sites are seen to hold the shard, and fetches it again.
No rule about views has changed. The simulator's operator does the same for that one error, and still fails a run in which any other stops a replica.

## What failed
Both attempts tried to prove that the new timeline had the erasure, so that the copy could go on.

| | why not |
| --- | --- |
| Forget the hearsay once the erasure is in the replica's own logs | In that seed the erasure came inside a snapshot, and never as an entry. |
| Bound its place by what the other two sites hold at their next probes | The sites crashed within half a second of the hearsay. Any such proof leaves a window. |

The first form is in [given-up disks](given-up-disks.md#4-abandoned-with-no-override). Later a seed of `TestListingsAndFollowers` met this one, since its clients erase documents too. The operator had overlooked them, and now treats them alike.
