# Finding an offset at an old version, without ever rebuilding

Status: partly replaced: its totals, segments and purge, by [the second engine](text-speed.md).

**Problem.** Every edit gives offsets in a text that may be 120,000 edits old, or 3 million at Hot. The study's best index is two levels of per-site logs of length changes, with running totals.
But its leaves cannot split: the whole index is rebuilt at each purge, in 100 ms (the design's figure), and Hot's window is 23 times as long. We wanted no step over 2 ms.

This is the first engine, as of b5aa7e4. The shape stands, but [text-speed.md](text-speed.md) has since changed the totals, the segments and the purge, and has the present figures.

## The shape

Splitting a node means telling its parent which of its past changes went to which half, so a split costs the size of the node. We weighed, on paper:

1. *A deeper tree.* Queries stay logarithmic, but a node just under the root holds a fixed share of the window, and its split cannot be short.
2. *Splitting downwards,* as in a trie. No parent needs to hear of it, but hot spots grow deep, and rebalancing is the global rebuild again.
3. *Two levels, with blocks of bounded size.* The largest split is one block (96 leaves of 192 segments). The root grows wide, and a query pays for that: 110 children at Peak, 1,600 at Hot.

We built the third. What makes it work:

- Children have lasting names, and totals are by name (each child's length then, and where it ends now). A split relabels its own changes and corrects two numbers a page.
- Purging changes no length at any usable version, so it never touches the index, beyond dropping old pages.
- The index is derived from the segments, by the same code for a split, a merge and a decode. It is not in a snapshot.
- A segment was 12 bytes (now 6) with no pointer or offset: its text lies in its leaf, in order. Once it settles, the field for its dot holds its author, so authors need no room of their own.
- Segments hold 1,000 bytes at most, so a paste is ordinary text, and code points are found by a short scan.
- Freezing shares leaves, and the next edit to a leaf copies it.

## Figures of the first engine

All are from a very busy shared machine (load average 100 to 180 on 32 cores). Rates and pauses are in the thread's own CPU time, over the load of `BenchmarkPeak`: the Peak mix, a window of 260,000 edits, 550 authors,
text from `internal/prose`. The prototype ran on the same machine in the same quarter of an hour, on its own trace; on a quiet one the study has it at 260,000 edits/s.

| | target | prototype, no authors | 1.08M edits | 3.6M edits | 7.2M edits | 1.08M, one author |
| --- | --- | --- | --- | --- | --- | --- |
| live heap, MB | 30 | 35, and 40 before a purge | 34.1 | 34.9 | 34.7 | 31.0 |
| encoded, MB | 7 | 6.8 (the study's) | 7.4 | 7.5 | 7.4 | 6.6 |
| edits/s | 250,000 | 147,000 | 78,000 | 77,000 | 73,000 | 84,000 (wall clock) |
| longest purge step, ms | 1 | 223 (wall clock) | 1.6 | 3.2; next 1.6 | 6.8; next 3.3 | |
| longest ten edits in a row, ms | 2 | | 2.7 | 6.9; next 2.7 | 3.4 | |

A purge step is 0.8 ms at the median. Freezing takes 0.03 ms, a full read 20-24 ms, encoding 100-180 ms and decoding 140-210 ms (four goroutines). Garbage is 500-600 bytes an edit.
**Authors cost about 3 MB of heap and 0.8 MB of snapshot**, because settled text no longer coalesces, besides 1 MB of per-edit records that one author pays too.

A 16 MiB paste takes 18-22 ms, an edit inside it 4.7 µs, and a replacement in 500 places 2.4 ms. A 10 KB document costs 2.6 KB beyond its text, and 73 bytes more for each edit in its window.

**Hot** (a window of 6 million, 7 million edits, one run): 35,000 edits/s, 616 MB, purge steps of 1.8 ms at most, 0.24 ms to freeze, and 134 MB encoded, in about 5 s each way.
With bases up to 3 million edits old so many rewrites are concurrent that *the text itself grew to 37 MB*, in spite of the generator's brake.
The ten longest spans of ten edits took 14-45 ms, and we do not know why. Timed alone at that scale, a block's split takes 2.4 ms at the median and 3.9 at most; the collector's assists were the suspect (wrongly, it seems: see text-speed.md).

## Misses, and what we would try

**Speed is half the prototype's.** We guessed 4 µs an edit by counting instructions. The profile is flat, and looks like cache misses: replaying logs 26%, purging 19%, scanning the leaf 11%, moving bytes 10%.
The prototype's leaves are a third the size and its text is only ever appended; we pay for compactness and for short pauses.

**Heap is 4-5 MB over.** Of 34 MB, segments are 11.5 (880,000, half of them settled), text and origins 10.9, the index 6.7, per-edit records 3.5.
Deleted text (4.8 MB) cannot go, since any usable version can be read. The next step is a table of dots in each leaf, with one-byte references: by arithmetic 6 MB less, and less to scan.

**The snapshot is 0.5 MB over.** Of 7.4 MB, text is 2.9, keys 1.9 (see merge-rule.md), first mentions of dots 0.7, authors 0.6.

| tried | result |
| --- | --- |
| Purging to the end of a sweep between batches, pages nearly twice as long, and a column for each kind of segment | together 37.3 to 34.1 MB, and 8.0 to 7.4 MB encoded |
| Scanning a page from its nearer end, instead of bisecting it | no gain that this machine could show; kept, as it is shorter |
| zstd's "better" level (removed in 9e98f52) | 1-2% smaller; with its large tables the tests took 132 s under the race detector, and 53 s without (on fewer calls to the pool, too) |
| Guessing an event's place in its page during a split | 2.9 to 2.4 ms at the median, at Hot's scale; kept |
| Blocks of 64 leaves, not 96 | 2.0 ms for that split, but a root half as wide again on every query; not kept |
