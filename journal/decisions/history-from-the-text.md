# History from the text

Status: stands.

**Problem.** A range's history and a revert need each edit's effect in the order that all sites agree on. [The index](history-index.md) got that by merging every edit again, into a second text.
That text took 35 MB of a node's 120 at Peak. It was too dear to keep up with a flood, and a refilled site had to make it from the first edit. Either way a clause's history answered 503 for about 90 s after 3,600,000 edits ([known-31](../bugs/0.2/known-31.md)).

## Where the effects come from

Only the last was built. The others were ruled out by argument.

| option | |
| --- | --- |
| The admitting site logs the effect on its own text | That text lacks the edits that are on the links. To move an effect past those, one must know on which side of a deleted character an insert lies, and which characters two edits both deleted. Offsets say neither, so it would be a second merge rule, and an inexact one. |
| Log ranks | Exact, but it takes a new engine and 40 to 50 bytes an entry. Ties still need the merge rule. |
| Store what the live merge reports | It is free, but in each site's own order, and a refilled site has pieces of two. Reordering has the first option's fault. |
| Replay only when asked | Nothing stays in memory, but every first query is a 503. |
| **Read them from the site's own text** | Chosen. The order of characters does not depend on the order of merging, and each segment names the edits that inserted and deleted it, copies and rivals included. |

A job freezes the text, and walks once over the leaves that have changed. It then takes the edits in the agreed order, and switches their segments on and off in a Fenwick tree (`text.Hindsight`).
The entry did not change, and nothing depends on its format. A late edit costs only its blocks, so the loose edits and `Doc.Fork` are gone.

The text has a version for two minutes and 250,000 edits at least. So the index must keep up, and a busy node now spends up to half a core on it.
For versions that the text lacks, the log is still replayed, and the same code reads that text. It happens after a refill or an upgrade, for a document that has rested a week, and for an edit whose base expired before it was indexed. In all but the first, those edits are merged twice.

## A refilled site

| option | |
| --- | --- |
| Copy the index | 53 bytes an edit and the images: 190 MB or more after 3,600,000 edits, which is 8 s at 25 MB/s, after the segments. It needs a second transfer. |
| Keep the index in the segments | Every return would copy twice as much. |
| **Pass the question to another site** | Chosen. One version has one history everywhere, and any site can go on from a cursor. It also answers while the segments are still being copied. |

## Figures

`BenchmarkIndexing` times the jobs alone, over 600,000 edits of Peak's mix. The two builds ran side by side, three times, each on one crowded core.

| | the second text | the site's own |
| --- | --- | --- |
| µs an edit | 52, 68, 43 | 21, 26, 16 |
| MB kept between jobs | 30 | about 1 |
| a query's job, after 1,000 new edits, ms | 60, 85, 107 | **116, 153, 101** |

**A query pays for thawing,** which rebuilds the text's index of versions, and takes time in proportion to them. Part of the gain is from decoding each segment once, where each site's reader had done so.
The guard of counts has three replicas run 34% fewer statements for an edit, and make 52% fewer allocations.

One run of `bench history`, with three nodes and their load on 8 cores, just after a flood of 900,000 edits:

| | median | longest |
| --- | --- | --- |
| a site's first page, s | 2.2 | 2.5 |
| then a clause's page, ms | **335** | 761 |
| an author's, ms | **222** | 293 |
| a wiped site's first page of an author; of a clause, ms | 280; 866 | |

Those pages miss the target of 200 ms, with a flood's versions to thaw. We did not time them at a steady Peak.
**A busy node now pays for its index at once.** In a minute's flood on those cores, 451,000 and 412,000 edits were sent, against 539,000 and 464,000 before.

## What failed

- A job's second included the thawing, which on a starved node was half of it or more. A job now lasts at least four times as long as that.
- A flood of 2,000,000 edits on saturated cores [still outran the index](../bugs/0.2/known-31.md#still-open).

## How we know that it is exact

- `TestHindsightGivesWhatMergingInThatOrderDoes` holds it against a merge in a random causal order, with retries, purging, cold versions and restarts. It passed on 58,000 edits of 925 histories.
- `TestPurgingRestartsAndRefillsChangeNoAnswer` does so for the whole index, ranges and reverts. It passed on 120 histories, and the simulator's history on 400.
- The build before this one and this one wrote the same effects, marks and entries for each of 120 random histories.

## When the index is made, as of 0.4

Each edit records what it deleted, unless that is over 4,096 characters, or the edit has over 256 patches or 256 KB. So the whole list, or an author's, is read from the segments alone while the index is over 65,536 edits behind. Ranges, runs and reverts need the index.

A document is indexed when somebody asks, and otherwise after 8,192 edits, and then whenever an eighth of its versions in memory are new. That takes half a core until 65,536 edits wait. A node of eight cores then gives it one, since versions that expire first must be replayed, at about half a minute for each million.
A busy node waits for the 65,536. Indexing never takes over a quarter of the memory share `documents`.

The history of a range is not exact beside rivals. A replacement of words that a rival deleted too may count only where its new words are. A deletion that others' words split into over 4,096 pieces counts for all that lies among the later pieces.
