# damage-new-1: a text was not put together from three damaged copies

## How it showed
A lead from a tester, who read the code. The simulator confirms it. It was not tried on real processes.

A document's image was damaged at all three sites, and each also had damage in another part of that document's history. Between them they had every edit, but the document answered 503. Nothing was deleted.

## Cause
An image is made again from one site's own history. Damaged history is mended by opening a gap, and a document has only one gap, which its text had taken (`mayOpenGap`).

The author of the fix found two more ways to the same end:

- Only the image was made again. Damage in the segments after it, at each site, was enough, also in a document with no image.
- A pass over another site's history takes whole pages, so one damaged segment there stopped it for ever. The history then answered 503.

## Fix
- A **scavenge** takes each segment that it can get of some part of a history, from both other sites (`transfer/scavenge.go`). It starts when the making of a text meets damage, or when no pass can finish.
- The text's gap is not widened, so no pass can close it too soon. A scavenge closes a history's gap only if it got every edit of it. Otherwise the gap stays, and nothing is dropped.
- If the segments after the image are damaged, the new image includes their edits.
- A replay passes over a damaged segment, and goes edit by edit where no whole segment leads further.

## Tests
`TestATextIsPutTogetherFromThreeDamagedCopies` damages about half of the history at each site, in the simulator, and waits for the text and for every gap to close. CI runs 14 seeds, and 150 were run once.
`TestAHistoryThatALostImageNeedsIsAskedFor` and `TestAReplayGoesThroughSegmentsThatEachBeginAfterTheOthersEdit`.

## Cost
No change of format. A scavenged part is on the disk up to three times, until it expires. An attempt that meets damage reads the whole history once, and the next follows after 3 seconds, or a minute if it met the same again.
A refill can also start a scavenge, if it has failed to get a page and has no other site to turn to.
