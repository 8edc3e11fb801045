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
The tester tried four rough changes. None is in the code. B and C each make their test below pass. No other package's tests were run.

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

## Still open
It was found too late for a change to the links to be tested under faults. The tester proposes:

- For A, the change above. Better still, also recall only when the queue is empty, and bound a link's bytes in flight.
- For B, the donor repeats no large answer while the earlier one is queued or in flight. The links must tell it so, since large messages outlive resets. The fetcher waits while chunks arrive.
- For C, the change above.

A and B lengthen the waits that mend a real loss, so check them against the 3 seconds, and with `make liveness`.

## Tests
Two in `internal/core/replication` are expected to fail: `TestBugAnAnswerThatIsStillArrivingIsSentAgain` shows B without resets, and `TestBugARefilledSitePushesItsOldEntriesBack` shows C.
No test shows A, the resets or the whole return. Run the steps above before you call it fixed.
