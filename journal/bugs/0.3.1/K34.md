# K34: one client's reused IDs pause its whole shard

**Open.** Known from the project's own documents and journal.

## How it shows
Two contents under one ID delay the shard's other documents. A crash loop pauses other sites too, and decisions at a frozen node get 503.

## Cause
A view change settles the race, and closes all three logs meanwhile.

## Fix
No fix was built. A vote covers a prefix of each log, so no site can vote for what lies behind a rival until that is settled, and settling takes the view change's round trips. To spare the other documents needs votes with holes, and so another commit rule and format.
They are delayed, and go on acknowledging, which is what promise 11 asks.

## Test
`TestBugOneClientsReusedIDsPauseTheOtherDocumentsOfItsShard` is marked as expected to fail.
In the simulator a bystander's edits take 400 ms for 160. The crash loop is the worse part, and did not show: in 60 seeds, with lives of 0.3 to 2.3 s, no guarded edit took over 1.2 s after the first 10 s. Only the first two crashes of a loop paused one, for up to 1.9 s. The frozen node is not shown.
