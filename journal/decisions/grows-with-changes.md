# Work that grew with the documents

Status: in the product.

## The problem

A study of 1.6 million documents found four costs that grew with the store, and not with the work. Its figures are single runs on eight busy cores, with prototypes of what follows.

| | before | after |
| --- | --- | --- |
| one erasure in a shard of 2.7 GB writes | 2.6 to 3.0 GB | 50 to 68 MB |
| 1.6 million documents and no client | 0.30 cores; 5.6 MB/s written | 0.18 cores; nothing |
| 2,400 Word files, a week after their import | 220 MB | 111 MB |
| checkpoints at 10,000 edits/s, with states of 1.2 MB | 62 µs an edit | 13, with all four changes |
| CPU for a new document, by the store's sizes alone | 1 | 0.86 |

## What was chosen

**The scrub** takes only the document's own keys in the large tables, and every other table whole. So a table that somebody adds and forgets to list costs time, and leaks nothing.
We thought that many small ranges would cost no more than the files that they touch. [Beside writes they cost far more](../measurements/check-of-the-crew-and-the-store.md), so the store joins them.

**The sweep** passes over a document that has only the edit that filled it, and perhaps a title. It has no deleted text, so its window need not close. The price is that this edit's ID and its line of history never expire.

**The pool's draws** are a tree whose copies share their nodes. A checkpoint used to copy eight maps on the loop, and then sort them. A shard that is under its own limit of log also waits for as much log as its state weighs.

**Each closed day has a row of its own** from format 13 on, and is written again only after a late draw on it. The checkpoint lists those days, so a missing row is damage, and never a budget that begins afresh. Snapshots stay whole, so nothing changed between nodes.
The open day is still written whole. We weighed a row for each spender, which would grow exactly with the changes. But a row costs Pebble some microseconds, against 50 ns to encode it, and with 50,000 clients nearly every edit changes one. That was reasoned, and not built.

**The store** gets a thirty-second of the budget beyond 512 MiB, which comes off the collector's limit. It does not come off the shares, since those decide which documents get 413, and an upgrade must not refuse one that fitted.
The prototype had twice the cache, and memtables of 32 MB. We halved both: a release is built without cgo, so they lie in the Go heap, and a start replays a memtable's worth of the log.

## What Firm still wrote too often

[On twelve machines](../measurements/firm-for-ten-minutes.md) compactions were 15% of a node, which wrote about 4 to 6 KB an edit. We recorded every batch of one node, at 6,000 edits/s in 1,000 of 10,000 documents.
It committed about 370 bytes an edit, and the disk got 2,700.

**Level 0 now stays deep.** With memtables of 16 MB we had lowered its threshold from 32 to 8. So every fourth flush rewrote the whole level below, which grows to 256 MB.
Three minutes of the record were played four times over into Pebble alone, with new keys for history and chunks: 4.3 million edits, and 846 MB flushed. The four ran at once, on crowded cores.

| threshold | compacted, MB | CPU, s | tables to ask: mean; most | a row of IDs, µs | a scan for one record, µs |
| --- | --- | --- | --- | --- | --- |
| 8, as it was | 4,848 | 61 | 3.8; 6 | 75 | 44 |
| 16 | 2,534 | 46 | 5.5; 9 | 92 | 56 |
| **32** | 1,216 | 41 | 9.2; 17 | 154 | 108 |
| 32, with blocks of 16 KB | 1,085 | 33 | 9.1; 17 | 94 | 78 |

Played five times over, 8 and 32 compacted 6,411 and 1,900 MB, in 76 and 45 s. The gain is about 5 µs an edit here, and a store that has just been compacted flatters a run.
**The price is in reads,** which take about twice as long after heavy writing, as they always have on a node with little memory. A list of documents scans every shard twice or more, so it may take some 8 ms more CPU (reasoned). Compactions are rarer, and each is longer.

- Larger blocks would change how much one damaged block costs, and we had no time to check that.
- A lower level of 64 MB compacted 4,473 MB for 6,411. Beside a deep level 0, one of 128 MB lost: 2,075 for 1,900.
- **Wrong guess:** `write` was a fifth of the CPU, at a call for each block. [Gathering 128 KB](grows-with-changes-table-writes.patch) gained nothing: 23.6 s for 23.0.

**Not yet in the product: the longer logs take the checkpoints** ([the patch](grows-with-changes-longer-logs.patch)). It moves the simulator's seeds, and that run did not end in time. Seed 9 of `TestListingsAndFollowers` had by then stopped a site with `ErrErasedAhead`, which we have not traced.
A node's logs may have 8 MB together. Beyond that, a shard takes a checkpoint if it has a sixty-fourth of them, even on a node with sixteen shards.
And the budget hears of a checkpoint only a tick later, so others take one for the same excess. With the patch it hears at once, and a shard needs the mean of the node's logs.
In the test's model of sixteen shards, the mean by itself makes a checkpoint free 932 KB for 662. With 64 shards only the other change counts.
The limit is the same, but the logs then stay near it, so an average start replays more.

**Both together, on real nodes.** Old and new ran at once on four cores that were full, with 3,000 edits/s in 1,000 of 10,000 documents, few watchers and no security. Both passed every check.

| three nodes, before; after | MB written | checkpoints | CPU, s | slowest 1%, ms |
| --- | --- | --- | --- | --- |
| one node a site, four minutes | 3,410; 1,938 | 1,506; 1,348 | 414; 408 | 3,336; 4,520 |

Full cores are shared out evenly, so that says nothing of CPU. Both stalled together whenever other work took the cores, and the new build for longer. **The tail has not been measured on a quiet machine.**

Left in the profile, of 160 µs an edit: the write-ahead log 4%, the pool's tree of draws 2.6%, inserts into the memtable 2%, and images, which went from 1.1 to 1.8% in three minutes. Calm texts that shelve still merge their edits twice.

## Found on the way

With checkpoints at other moments, seed 19 of `TestErasingUnderFaults` met a second form of `set-aside-1`. A learner had heard of an erasure ahead of its logs, and all three sites then crashed and began a timeline.
`view.Machine.Abandons` stopped it for `HeardErased` alone: all its committed entries were kept. Nothing is lost, and the rule is older than this work. It has [since been fixed](../bugs/0.4/erased-ahead.md).
The flag could be cleared once the replica has applied that erasure from its own log, but that changes the protocol, and needs the model first.
