# record-3: one paste jammed a narrow line for minutes

## How it showed
A tester held the line into one site to 2 Mbit/s, on real TCP, and pasted 1 MB. After 153 s the line had carried 38 times that, and the site was still stale for every document.

## Cause
Four things each answered lateness with more traffic.

| | now |
| --- | --- |
| Chunks of late connections were sent again on new ones, while TCP went on sending the first copies, even after a close. | A chunk that has been taken is never sent again. Once many late connections prove to be alive, they are reset, and the link paces all that it sends, from a slow start. |
| A payload was asked for again under a new number, and the earlier reply was thrown away. | Any reply will do, and a donor has only one on its way. |
| A late pong makes the next ping ask for every status again: 23 KB, ten times a second, from each site. That alone is more than the line. | Long pongs that are not getting through are spaced out, to one a second at most. |
| The losses passed for a lossy link, so small messages were repeated on up to 96 more connections. | Not on a link that has found its own jam. |

Neither the first two nor the pongs were enough alone. Holding back new chunks, and leaving the late connections to finish, did not help.

## What is left
With queues of 50 and 200 ms the site was whole after 24 and 37 s, at 6 and 9 times the bytes, where 4 s would do. With a queue of a second it was not after 48 s. Each is one run, on crowded cores, and earlier runs varied by a factor of two.
The third site, which sends little, never finds the jam, and probably still repeats its messages.

## Cost
After a jam, large edits on that link are paced until it has been idle for 15 s. On a busy link whose round trip is over 0.7 s, fresh reads through it wait up to a second longer. One new field in a request for chunks.

## Tests
`TestAJammedLineIsEmptiedAndEachChunkIsSentAgainAtMostOnce`, `TestAPayloadIsTakenFromAReplyThatWasGivenUp` and `TestLongPongsAreSpacedOutOnlyWhileTheyAreNotGettingThrough`.
`TestBugAPasteFloodsALineBeforeItIsKnownToBeNarrow` shows how the jam still begins. To pace every paste would cost wide lines several round trips.
