# narrow-return-1: a wiped site's return floods a narrow link with copies

## How it showed
Found and traced by a tester of narrow links, on 1904e9a9. It breaks two promises: that a site can be refilled with whatever was accepted, and that two sites keep acknowledging. The 3 seconds do not apply, since 12 MB is over 3 MB. No wrong text was read.

To reproduce it:

1. Run three sites, a process each, 30 ms apart each way.
2. Create 26 documents. At the first site, write 6 MB to each of two, in edits of 10 KB.
3. Give each of the 26 a one-letter edit every second, half at each of the other sites.
4. After 2 s, wipe the first site. Limit what goes into each site to 6 MB/s, with a drop-tail queue of 200 ms. Start the site.
5. For the rows with resets: from 1.5 s on, reset all its connections to one or both others, 12 times, 50 to 500 ms apart. That took until 6 to 10 s.
6. The site is whole when a read is not stale, its status is ready and backfilled, and every shard is live with a roster of three.

"TCP" is the kernel's, through a TUN device that delays and drops packets. The proxy has bounded buffers, and its connections take turns.
`narrowPipe`, in `internal/check/conformance/narrow_link_test.go`, is like that proxy, but limits only one site's way in.

| links | fault | whole after | MB into the wiped site | the other two |
| --- | --- | --- | --- | --- |
| TCP, 6 MB/s | wipe | 45 s; 26 s with tracing | 265; 150 | no refusal |
| the same, but another site wrote the text | wipe | 8 s | 40 | no refusal |
| TCP, 6 MB/s | wipe and resets | not at 50, 60, 60 or 400 s (4 runs of 4) | 2,382 in 400 s | only in the long run: 11 `cut_off`, and a gap of 4.4 s |
| proxy, 6 MB/s | wipe and resets | not at 60, 70 or 90 s; once 28 s | 158 to 558 | `cut_off`, and gaps of 15, 55 and 68 s (3 of 4); in two runs on every document |
| TCP: 25 MB/s, also with 48 MB; 12.5 MB/s; one document of 3 MB at 6 MB/s; a queue of 1 s (one run) | resets included | 3 to 16 s | 7 to 134 | no refusal |

The long run served one text at 25 s, was ready at about 125 s, and was still backfilling one shard at 400 s. Lifting the limit always cured it, in 2 to 30 s.
The long refusals were seen only where connections share the link equally. The control connection then gets one share in several hundred.

## Causes
They were traced on a wipe without resets.

- **A. Slow connections are taken for stalled ones.** `maintainBulkConns`, in `internal/node/peer/bulk_conns.go`, recalls a connection that has had no chunk answered for 1 s. Its whole window is queued again while its socket still sends it. `openCount` no longer counts it, so `dispatch` dials more, each gets less, and more are recalled. The wiped site had 12 MB for each peer, and recalled 109 MB for each. About 600 connections were open.
- **B. A fetch is answered again while its answer is on the way.** `Fetcher.patience`, in `internal/core/replication`, asks again after 1.4 s though chunks are arriving, and `worthWaiting` asks again after each reset. The donor's guard (`bulkUntil`, in `Sender.Answer` and `SendingRuns`) assumes 8 MB/s for that one message. So it queues a new copy, and nothing withdraws the old. There were 41 answers, of 92 MB, for 12 MB.
- **C. A wiped site pushes its old entries back.** Its `link.pushed` is 0, so `Sender.unpushed` sends its own old entries to both peers as it fetches them. With A, that fills the links into the healthy sites.

## What was tried
The tester tried four rough changes. Only C is in the code.

- A: recall a slow connection only if the whole link has made no progress (`l.progressAt`) for `l.patience()`, or the connection has made none for 10 s.
- B: `Fetcher.patience` is 20 s while the fetch, or the donor's last chunk, is under twice `Retry` old. That also doubles the wait for a silent donor, and fails `TestWhatIsLackingIsFetchedFromTheNearestSiteThatStillHasIt`.
- C: in `unpushed`, `after = max(after, Peers.Of(to).Committed[site])`.
- D: `bulkUntil` is always 15 s ahead. This is not fit to ship, since a lost answer would cost 15 s.

| changes | whole after a wipe | after a wipe and resets |
| --- | --- | --- |
| none | 26 and 45 s | not in 400 s |
| A | 8 s | 33 and 39 s |
| A, B, C | 3.1 s, with 13 MB | 22 and 33 s |
| D | | 10 and 32 s |
| all four | | 11 and 11 s, which is 2 to 3 s after the last reset; on the proxy 14 s, with no refusal |

The first build of the fix had A, C and the donor's part of B. Over TCP it was whole in 14 to 19 s, but on the proxy two returns of seven were not whole after 30 and 60 s.
A trace showed a fourth cause. The control connection's share was so small that the link counted as down, which recalled every bulk connection, and each that was dialled in their place got 256 KB at once.
With only the first half of that mended, one return of twelve was not whole after 25 s.

## Fix
- A link is *full* while chunks are being taken, and more of its bulk connections are moving than are idle. A connection is then recalled only after 4 s, and not for the control connection's silence.
- A connection that opens while a stalled one still has chunks begins with 64 KB, not 256.
- The links say how old their oldest undelivered message to each site is (`Link.SendingSince`). A donor repeats no large answer until they have delivered or dropped all that was sent by its time.
  The fetcher's waits are as they were, so it may still get one copy from each of the other two sites.
- A site pushes no entry that the other has committed.

The steps above were then run again, four clusters at a time on eight cores. The resets ended after 5 to 7 s.

| links | fault | whole after, s | MB into the wiped site | the other two |
| --- | --- | --- | --- | --- |
| TCP, 6 MB/s | wipe | 4.9, 5.2 | 23, 27 | no refusal |
| TCP, 6 MB/s | wipe and resets | 7.4 to 17.4 (10 runs) | 34 to 85 | no refusal |
| proxy, 6 MB/s | wipe | 3.4, 3.6 | 17, 19 | no refusal |
| proxy, 6 MB/s | wipe and resets | 6.9 to 19.1 (26 runs) | 35 to 110 | in one run, 13 `cut_off`, and a gap of 2.6 s |

Those 13 came within about a second, during the resets, while a compiler shared the cores. We did not trace them.
Each reset still wastes what was in flight, which is up to 8 MB from each site. [At 2 MB/s the fix is not enough](narrow-return-2.md).

## Tests
`TestALateConnectionIsRecalledLaterOnAFullLink`, `TestALargeMessageCountsAsUndeliveredUntilItIsTaken`, `TestAnAnswerIsSentAgainOnlyOnceTheLinkIsDoneWithIt` and `TestARefilledSiteDoesNotPushItsOldEntriesBack`.
The third replaces the bug's first test, which gave the donor no word from its links. No test has the whole return, and the simulator's links do not report what they hold.

## Cost
If one bulk connection dies silently while its link stays full, its chunks wait up to 4 s, not 1. Once the others are idle or silent they wait no longer than before.
After a stall, a message of over 2 MB may take one or two round trips more. An answer that was lost, because its receiver restarted, is repeated by that donor only when its link has sent the rest.
