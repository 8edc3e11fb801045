# rescue-5: a named version lost its structure once history expired

## How it showed
A tester named a version of a Word contract, and edited on until it was older than the retention. A restore, its structure and a clean export then got 410 at every site.

## Cause
A named version's copy has only its words. The rest was replayed from the history, whose expiry took no notice of names.

## Fix
Before any history is deleted, each named version in it gets an origin: an image of the whole text, with its structure. Origins are already copied between sites, and replays start from them. One whose name has been deleted goes at the next search: see papers-10.
Keeping the history from the oldest name on would have been simpler, but it would keep every later deletion beyond the retention.

## What is left
What has already expired is gone, and a node of 0.3 deletes such origins. Under a retention of less than a week, a version that is still usable can have lost its history before it is named.

## Cost
One more copy of the text for each such version. Each expiry reads all the document's named copies, once for each origin that it makes and once more.

## Test
`TestNamedVersionsOutliveTheHistoryAroundThem`.
