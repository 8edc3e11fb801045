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

## A second round
That left 24 and 37 s with queues of 50 and 200 ms, and over 48 s with one of a second. The paste, as text, needs 5.3 s of the line. The kernel's counts for each connection showed four more causes.

| | now |
| --- | --- |
| The whole paste went on the line at once. | A link has in flight only what it has shown that it delivers in three round trips, or in 100 ms (`congestion.Ceiling`). |
| Its entry arrived first, and the receiver asked for a payload that was still being pushed. | The push counts as the answer. |
| A late pong changes every shard's grade of its sender, so the next pongs had all 64 statuses, and were late in turn: 150 KB/s from each site. | A status comes without its view's state if that has not changed. |
| The third site took the full queue's losses for a lossy link. | Losses do not count while the kernel times a queue of over 40 ms. |

The ceiling alone gave 20 and 50 s, and three of the four little more: the pongs mattered most. With all, the site was whole after 8, 11 and 13 s, and another document was not seen stale. Each is one run, on crowded cores.

## What is left
After 4 s the receiver asks the third site too, so the line carries the paste twice. A long link's first flight, of up to 720 KB, can still fill a narrow line for seconds.

## Cost
On an idle wide line a large edit now starts slowly, much as TCP does: by the simulated line, 16 MB take at most seven round trips more than the line needs. After a jam, large edits on that link are paced until it has been idle for 15 s.
On a busy link whose round trip is over 0.7 s, fresh reads through it wait up to a second longer. A link that both queues and loses packets repeats nothing. There are new fields in a request for chunks, a ping and a pong, which release 0.3 ignores.

## Tests
`TestAJammedLineIsEmptiedAndEachChunkIsSentAgainAtMostOnce`, `TestAPayloadIsTakenFromAReplyThatWasGivenUp`, `TestLongPongsAreSpacedOutOnlyWhileTheyAreNotGettingThrough`, `TestAPasteDoesNotFloodALineOfUnknownWidth`,
`TestAPasteFillsAnyLineAndFloodsNone`, `TestAPushThatIsOnItsWayAnswersARequestForIt` and `TestAPongDoesNotRepeatStatesThatHaveNotChanged`. The rule on losses needs the kernel's queue, and has none.

## The first paste on a wide line
Release 0.3 sent 7 MB at once on a line that it had not measured, and its test demanded that. No build can do so and also spare a narrow line, since the two look the same until the first answer.
So the least cost is one round trip, and we had paid up to three. The wait of the first flight's last chunk now gives the line's rate.
`TestLargeMessageIsSpreadOverBulkConnections` presets nothing, and demands that all has left after that one round trip. It does so on the longest link, with answers that it times itself. A shorter link's first flight is smaller, so it takes more of its shorter trips.
