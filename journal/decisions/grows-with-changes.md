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

## Found on the way

With checkpoints at other moments, seed 19 of `TestErasingUnderFaults` met a second form of `set-aside-1`. A learner had heard of an erasure ahead of its logs, and all three sites then crashed and began a timeline.
`view.Machine.Abandons` stopped it for `HeardErased` alone: all its committed entries were kept. Nothing is lost, and the rule is older than this work. It has [since been fixed](../bugs/0.4/erased-ahead.md).
The flag could be cleared once the replica has applied that erasure from its own log, but that changes the protocol, and needs the model first.
