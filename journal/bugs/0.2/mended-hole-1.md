# mended-hole-1: mending a damaged segment could leave a hole in one site's history

Found by `TestARottedHistoryIsMendedFromAnotherSite`, which failed once on a crowded machine. With eight copies side by side, a traced build crossed such a hole twice in two minutes.

## How it showed
After its damage had been mended, a site listed 170 of a document's 300 changes, with no mark. The edits were all on its disk, but its index would have stayed so.

## Cause
A job of indexing lists the segments once. Meanwhile a damaged one was replaced by another site's, and deleted. The job found its chunk missing, took that for a hole, and went on from the next image.
A read of an old version could likewise get 410.

## Fix
A replay passes over a segment that has gone, and lists them again before it believes in a hole. The replacement is saved no later than the deletion, so it is found.
An index that has such a hole is made afresh at the upgrade, by [early-loser-1](early-loser-1.md)'s new layout.

## Tests
`TestAReplayThatIsUnderWayFindsTheSegmentThatReplacedADamagedOne`. The test that found it is unchanged.

## Cost
One more listing at a chunk that is really missing.

## The search for an ID
The author of that fix saw, by reading, that `EditsSince` had the same fault, and the same test then showed it: the search passed over the replaced segment, and found nothing.
The retry of someone whose real name had changed would then have got 409, and a reused ID could have passed for a retry. The search now lists the segments again too.
