# Documents are applied apart from the log

Status: stands.

## The problem

In 0.1 a shard applied an entry by merging it into its document, on the shard's goroutine. A review and an attack from outside showed what followed.

- 600 edits of 98 bytes stopped another person's document in the same shard for 16 s. The rate limit priced an edit by its size, and these were small.
- The first request for an evicted document decoded it on that goroutine: 250 ms for the aged contract, and seconds for one full of deleted text.
- A start could not vote until it had decoded every document that its log touched, so starts grew with age.
- A checkpoint rewrote each changed document whole. That made checkpoints rare, and a node could have 64 long logs to replay.

With [one loop for each node](node-loop.md), every one of those would have stalled all 64 shards.

## What we chose

Applying is now two steps ([`core/document`](../../internal/core/document)).

1. **The shard counts the edit** in the document's record (its version, its window, its timelines), and appends it to the document's history. That needs no text.
   Votes, view changes, tokens, IDs and checkpoints depend on this step alone.
2. **The edit is merged** only if the text is in memory, or somebody wants it. An acknowledgement and a read wait for that, and nothing else does.

So a checkpoint writes only the new history, compressed, and a text can be dropped from memory at any moment without a write.
An image of the text is written separately, when replaying the history would take longer than decoding a new image.

## Options

| where to merge | why not, or why |
| --- | --- |
| A goroutine for each document | The simulator could not run it, and each edit at Peak would pay two more wake-ups. Reasoned, not built. |
| Always in a job | The same two wake-ups, for a merge of 14 µs. Reasoned, not built; the simulator runs it (`InlineTime` 0) in a third of its seeds. |
| On the loop if the edit looks small | Unsound: a deletion of two characters can span a million tombstones. That was the old rate limit's mistake. |
| **On the loop while it is measured to be quick, and otherwise in a job** | Chosen. The stopwatch is read after each edit, so a surprise costs one edit's time, once. A document over 128 MB is never merged on the loop, which bounds that one edit. |

The same measurement is charged to the edit's author, beyond a free 200 µs. An author who owes two seconds gets 503 until a quarter of a core has paid that off. Since [a later check](../measurements/late-answers.md), waiting for a core is not counted.

| remembering IDs | |
| --- | --- |
| 0.1: each document keeps its writers' highest numbers, and otherwise reads the disk on the loop | It stopped working after 16,384 writers, did nothing for UUIDs, and made a blank node wait for every ID ever used (12.8 s at 3 million). It would also have made the record large. |
| **A cache of the archive's rows, each of 256 numbers, filled by a job or by a peer** | Chosen. It has no saved state, and treats all IDs alike. It costs a read for each 256 edits of a writer, and a round trip for that while the archive is still being copied. |

## What it costs

- A document can now lag behind its shard, so freshness is reported for each document. Each queued edit carries the shard's freshness from before it was applied.
- A site where nobody reads a document does not merge its edits. The first read there replays them, for up to about 0.4 s, or a little over twice the time to decode it if that is more.
  The bound began at a tenth of a second, and writing images then took 6% of the CPU at Peak and 17% at Hot.
- History is kept on disk, which 0.1 did not do.

## What went wrong on the way

- I passed a decoded entry from the log's admission check to its caller through a field, assuming that the two calls alternate. They did not, and every site that fetched more than one entry stopped. The check now returns the entry.
- I had each site apply its own entries first. Then two sites both told a client that its copy of a raced ID was the new one. Two scenarios caught it, and the old order is back.
- The simulator's oracle knew what had been applied only from the changes shown to watchers. With merging put off, it counted a version as 19 edits behind when it was 20. It now reads the records.
- A site that installed a snapshot and was cut off again had no text to serve, though it had been serving one a moment before. It now keeps the earlier text, marked stale, until the new one has come.
  My first version served that to readers and not to watchers. Seed 1000000000029 found a watcher that was then told that it was fresh.
- A restarted replica began to serve once it had *applied* enough, while a document's merging still lagged. A neighbour that had acknowledged an edit through the old replica then read a text without it, which breaks promise 3.
  `quillmesh verify --seed 1307 --secure --nodes 2 --docs 16 --faults dead-and-crash --duration 120s --rate 500 --size 1000000` found it. The simulator had not, since it followed reads for each replica and not for each site.
  Reads now wait for all that was applied when the replica began to serve. The three release seeds each showed it 24 to 55 times in their first round, and never since.
  The simulator now has that rule, and seeds in which merging takes seconds, but it still does not reach the bug in 2,000 of them: its texts are so short that one job merges a whole backlog. A unit test of the service holds the fix.
- A replica could install a snapshot while a write of its old log was still put off for the next beat. That record then reached the disk after the snapshot's, and the replica stopped as damaged.
  The simulator met it in 3 of about 75,000 runs. An install now waits until nothing is put off.

## Purging idle documents

0.1 counted a version's seven days only while its document was in memory, so in practice deleted text was never purged. A sweep now reads the records every few hours.

Our first design stamped each candidate for the watermark with the *fastest* wall clock within hearing, and judged it by the *slowest*, of at least two.
The simulator refuted it in 6 of 2,000 seeds with two wrong clocks (9000000500308 is one): two sites whose clocks jump by a year, while one of them cannot hear the third, give up versions that are seconds old.
Asking all three clocks would only have made that rarer. So no wall clock is asked at all. A record says which run of a replica wrote it, and when by that run's monotonic clock.
A record from any other run is at least as old as this run. The sweep writes ageing records again, so a restart loses at most the 2.6 hours since the last one.
The price is that a node's downtime does not count, and that a node which never runs for 2.6 hours at a time never purges an idle document.
