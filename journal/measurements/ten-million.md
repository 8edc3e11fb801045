# Ten million documents

## The method, and what it flatters

`quillmesh-lab cold`: three nodes with 8 GB each, security on and the standard links. Documents have 1 KB and a title, in matters of 100.

- **The stores were in memory,** and not on a disk. That flatters starts, cold opens, lists and returns, since no read waits. A disk adds some reads to an open, and thousands to a search of names at ten million.
- **The documents were written straight into the stores,** in 43 s a million. They have two edits each, no IDs, and no rows in the index of changes. Through the API, 1,500 were made a second.
- **All three nodes shared four cores, on a crowded machine** with a load of 60 to 120 on its 32. That harms every time, and most of all a list, which uses half of a node's cores. CPU and bytes are the surer figures.
- A cell is one run, or the range of two or three. A run has 60 to 100 requests of each kind, so its p99 is its slowest. Lists take the three orders by turns, and pages have 100 rows.

## The figures

| | 100,000 | a million | ten million | the aim |
| --- | --- | --- | --- | --- |
| a site's store | 0.1 GB | 1.0 GB | 9.6 GB | |
| idle, without the index of words: cores | | 0.12 | 0.11 to 0.16 | does not grow: **met** |
| writes, with messages | | 45 kB/s | 42 kB/s | |
| memory | | 79 MB | 90 to 93 MB | |
| idle, with that index whole | 0.09 cores, 43 kB/s, 90 MB | not measured | not measured | |
| a start after a kill | 1.9 to 2.2 s | 1.4 to 1.8 s | 1.0 to 2.8 s | 3 s: **met** |
| a cold open, p50 and p99 in ms | 1; 8 to 16 | 2; 11 to 12 | 1 to 8; 5 to 23 | 200: **met** |
| a first page | 17 to 27; 32 to 70 | 21 to 26; 40 to 49 | 57 to 207; 199 to 946 | 200: **missed** |
| a page anywhere | 14 to 27; 36 to 48 | 31 to 35; 57 to 72 | 72 to 188; 206 to 578 | **missed** |
| a matter | 13 to 22; 24 to 53 | 23 to 28; 48 to 68 | 29 to 61; 57 to 199 | **met** |
| a search for a client's name | 15 to 26; 25 to 54 | 53 to 62; 88 to 301 | 234 to 279; 544 to 719 | **missed** |
| for a whole title | 8 to 13; 14 to 32 | 42 to 70; 63 to 182 | 310 to 468; 506 to 935 | **missed** |
| for a common word | 14 to 27; 27 to 61 | 40 to 52; 82 to 208 | 96 to 142; 636 to 3,320 | **missed** |
| for an unknown word | 4 to 6; 10 to 15 | 16 to 40; 33 to 109 | 55 to 111; 134 to 213 | about met |
| CPU for a client's name | 23 to 37 ms | 66 to 77 ms | 326 to 462 ms | |
| an erasure writes | 42 to 104 MB | 337 MB | 483 MB | does not grow: **missed** |
| a return after 20,000 empty documents, from the logs | 1.6 to 1.9 s | 2.6 s | 2.9 s | |
| a return after 80,000 with texts, by 64 snapshots | not measured | not measured | 6.9 s; whole after 52 s | 3 s: **missed** |

**Lists** cost by the number of volumes, and shards are searched side by side. With 16 cores to a node, most of those misses should be under 200 ms, but that is reasoned.

**An erasure** scrubs its shard's whole list index, and each range of a scrub takes in whatever the store's upper levels overlap. We did not find out how much is which. It was 3 GB at 1.6 million.

**The index of words** took 57 s at 100,000 and 879 s at a million, with 705 s of CPU and 0.84 GB at each node. Ten million would take hours, so there it was only begun.
The last run of the start, the opens and the lists at ten million was beside that work, and holds both the quickest start and the slowest search.
The build for "without the index of words" had no search yet, and no run had a backup to ship.

## A return that swamped its donors

The first return by snapshots at ten million served after 12.9 s, and was not whole when it was stopped after 285 s. Its donors had used 962 s of CPU, dropped each other from views, and did not stop within 20 s.
Each page of the listing read and decoded up to 16,384 records, in all 64 shards at once. The answers took longer than the 0.7 s after which a page is asked for again, and each reminder started another read.

A page now reads 2,048 records, and decodes none. That gave the figures above, with 120 s of the donors' CPU, their indexing of words included, and a peak of 382 MB at the returning site.
A shard then got a bound of two pages being read at once. That is only for slower donors, and was not measured.

## Peak beside ten million

Two pairs of runs of 10 s, by turns, on the same four cores, with security on.

| | p50 above the floor | p99 | a node's cores |
| --- | --- | --- | --- |
| an empty cluster | 5.2 and 5.7 ms | 36 and 29 ms | 0.8 |
| ten million, with the index of words being made | 10.7 and 8.6 ms | 43 and 38 ms | 1.4 |

The aim was that p99 moves by under 2 ms. It moved by 7 and 9, so that is **not shown**. The extra CPU is probably that index's, and it filled the four cores. No run had quiet cores, or a whole index.

## Importing beside Peak

This was on a quiet machine of 32 cores, with its own disk: Peak for 24 s, beside an import of 24,000 links to twelve real Word files of 4 to 116 KB. Security was off. The two builds took turns, three times each.

| | files a second | Peak's p50 above the floor | p99 | a node's cores |
| --- | --- | --- | --- | --- |
| through one node | 14 to 15 | 3.4 to 3.7 ms | 7.7 to 9.0 ms | 1.0 to 1.4 |
| over all three | 83 to 85 | 5.2 to 6.1 ms | 20.5 to 22.7 ms | 2.1 to 2.4 |

The aim was 200 a second with a p99 within 25 ms. **The rate is missed,** and ten million would take 33 hours. The later build also has the search and other changes.
A file costs about 40 ms of CPU over the three nodes. More files at once would pass the 25 ms, so a file must first cost less.
