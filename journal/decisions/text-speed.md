# Making the merge faster and smaller

Status: stands.

**Problem.** Every replica applies every edit of a document on one goroutine. The first engine (text-index.md, b5aa7e4) did 73-78,000 edits/s on a busy machine, and 35,000 at Hot, where 50,000 are needed.
It held 34 MB of a node's 50. We wanted 200,000 edits/s, no step over 2 ms, 28 MB, and a cheaper checkpoint. **We got part of the way on each.**

## Where it stands

Old and new ran in turn on a machine of their own, three times each: `go test ./internal/core/text -run xx -cpu 4 -bench 'Peak$' -benchtime 1x -age 700000`, and the other benchmarks there. Medians, with ranges.

| | b5aa7e4 | d678fa9 | wanted |
| --- | --- | --- | --- |
| Peak mix, edits/s | 105,000 (102-130) | 127,000 (120-138) | 200,000 |
| tenth longest Apply, ms | 1.6 | 0.96 | |
| longest Apply, ms, by the wall clock | 7.1 (4.6-8.2) | 2.4 (1.3-3.3) | 2 |
| 16 MiB paste, ms | 25 | 2.1 | 1-2 |
| live heap, MB | 33.0 | 28.4 | 28 |
| encoded, MB | 7.13 | 7.03 | 7.4 |
| encode, ms on four cores | 114 | 65 | |
| decode, ms | 105 | 120 | |
| full read, ms | 16.5 | 19.2 | |
| 60,000 rivals with one base, edits/s | 124,000 | 113,000 | |

The rates' ranges overlap, though the new one won each of the three pairs. The last three rows are losses, most likely to the table of dots below.

All other figures here are from a shared machine (load average 10 to 140), in the thread's CPU time, replaying one recorded load: 800,000 edits of the Peak mix, or 5 million of Hot with a window of 3.5 million.
One build varied from 4.5 to 7.6 µs an edit with the neighbours, so we compare only runs made side by side. At 800,000 edits the sweep is at a worse moment, and the heap is 29.3 MB (34.1 before).

**At Hot,** in one run of each, side by side: 15.4 µs an edit before and 10.2 after (65,000 and 98,000 edits/s), and 373 MB and 340. The longest purge step was 1.3 ms.
The last 300 splits of blocks took 1.5 ms at the median by the wall clock, 1.8 for the tenth longest and 3.0 at most. Windows over a million edits are now swept half as often, for up to 6% more memory.

## What worked

**Purging only what changes** (3.2 to 1.4 µs an edit). A sweep changes few of a leaf's segments, but it rewrote them all, through branches that no processor can guess, and then summarized the leaf again.
Now one pass without branches lists the segments that are due, and the rest move in bulk. The summary is not needed at all: a leaf with a settled segment can never be skipped.

**Cumulative totals, by name** (history.go, survey.go). A page's totals were each child's length, so a query read half of three arrays as long as the root is wide.
Now they are where each child *ends*, so a query strides to its place. A split still changes two numbers a page. A join changes none: the old name takes the rank of the new, until the horizon frees it.
Edits no longer write totals, so one survey serves a whole edit. At Peak this and fetching early gave 5%, which is within the noise; it is for Hot's thousand blocks.
We also weighed a third level, and totals for bands of blocks. Both make some split cost a share of the whole window.

**A table of dots in each leaf** (34.2 to 29.3 MB; 388 to 338 at Hot). A leaf of 120 segments names 66 dots, so a segment is now 6 bytes, not 12, and a pair of origins 2, not 8.
This is a real trade: Apply is the same, but purging went from 1.3 to 1.9 µs an edit, **so the whole is about 9% slower** than 818f529, the last commit without it.
We kept it because a node under `bench hot --rate 6000` had 48-50 MB live without it, against a limit of 50.
With it, one such run ended with 44, 44 and 57 MB; we did not find out what the third node held (a checkpoint in progress is the suspect). Compacting the table at every sweep cost 0.6 µs; now a few dead dots may stay.

**A paste keeps the caller's string.** Its leaves point into it until they are edited or settle, and four goroutines count its code points. The change reports the same string.

**Releasing a Frozen.** After a freeze, the next edit to each leaf copied it: with a freeze every 5,000 edits that is 3 KB of garbage an edit, against 0.5.
Most readers are done in a millisecond, and now say so, and edits go back to writing in place. A reader that forgets costs only the copying.

**A block splits from its own logs,** not from its 14,000 segments: 0.6-0.7 ms at Peak. At Hot 2.2 of a split's 2.8 ms were in the root, waiting for two cache lines of each page, so its three logs now split at once.
The first engine's unexplained pauses of 14-45 ms were probably not the collector, since with it turned off splits still took up to 27 ms. Pages were given unequal spare room so that they would not all grow together,
*and the allocator rounded it to the same size classes*. With exact room the longest split was 7.7 ms.

**Columns of numbers are only Huffman-coded.** zstd's matches in them are chance. The frames are still zstd's, so the format is the same. With reused buffers, an encoding takes 240 ms of CPU, not 320, and makes 45 MB of garbage, not 133.

| | numbers | text |
| --- | --- | --- |
| zstd, default level | 2.12 MB, 40 ms | **2.90 MB, 103 ms** (93 with a window of 128 KB, and no larger) |
| zstd, fastest level | 2.11 MB, 28 ms | 3.07 MB, 65 ms: that would leave no room under 7.4 MB |
| Huffman only | **1.99 MB, 11 ms** | 4.33 MB, 14 ms |

Blocks do not keep their encodings. Between two checkpoints come 40,000 edits and two sweeps, over 105 blocks: none is unchanged, and the copies would be 7 MB of heap.

## Wrong guesses

We counted some 33 cache misses in a row for each edit, and expected that asking for them together would halve the time. It did not.
By our count an edit reads about 150 cache lines, and this machine delivers one in about 15 ns however they are asked for.

| tried | result |
| --- | --- |
| No early fetching at all | about a tenth slower; kept for leaves and events |
| Fetching a block's arrays and a page's totals early too (0b4f49a) | nothing; removed |
| A compact list of the pages' first dots | nothing that we could measure, at Peak or Hot; kept, as it gave the log a type |
| Leaves of 112 segments | no faster, 2 MB more |
| Leaves of 256 or 320 segments, in blocks of 64 | 28.6 or 28.2 MB, but 15% or 20% slower |
| Pages of 64 events, not 128 | within the noise, 1.2 MB more |
| Huge pages for the heap, at Hot (550 MB of them, in a virtual machine) | no faster |

## What is left

- **Speed** is bound by memory. At Hot the surveys are 40% of the time and the leaf 10%. What could hide that is looking ahead: a replica has a batch of edits, and another core could locate the next while this one is applied.
  In a real node the caches are colder still: at 6,000 edits/s on the shared machine, Apply took 19 µs (25f9e02; six seconds of profile).
- **A block's split at Hot** can still pass 2 ms. The root could prepare the new column a few pages at a time.
- **Heap.** Text is 8.1 MB (4.8 of it deleted), the index 7.2, segments 5.1, records 3.5, tables 1.9, and leaves' headers 1.1. The rest is origins and spare room.

Each step passed 2,000 or more new seeds against the model before it landed. The model test now also releases readers at random and runs with leaves so small that most inserts are pastes.
