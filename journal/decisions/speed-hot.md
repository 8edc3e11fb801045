# One hot document

Status: partly replaced: merging on one goroutine, by [several cores](speed-lanes.md).

**Problem.** At 50,000 edits/s the baseline fell behind at once: acknowledgements came 1.5 s above the floor at the median. At 40,000, p99 was 152 ms on 3.7 cores (under `perf`).
The replica's goroutine was 85% busy, two thirds of that in `text.Apply`. Every site merges every edit of a document on that one goroutine, so it is the ceiling.

Unless it says otherwise, a figure is from `bench hot` with `GOMAXPROCS=8` on a quiet 32-core virtual machine, for the worst site, in ms above the floor.

## Short turns, and a site's own entries first

At 40,000 edits/s the median was still 20 ms with time to spare. An edit passes through a replica's goroutine four times (admitted, received, synced, voted for),
and each time waited for a turn of up to 256 merges, or 4 ms. Then it waited behind the other sites' entries, though all that it depends on was applied before it was written.

Now a turn merges 32, growing to 256 with the backlog, and starts with the site's own entries when not all will fit (`c2e2ac7`). At `e7030fc`, with and without that; 12 s at 40,000, two alternating runs:

| | p50 | p99 | visibility p99 | cores |
| --- | --- | --- | --- | --- |
| turns of 256, sites in order | 19.6, 26.3 | 94.6, 99.9 | 96, 106 | 2.70, 2.58 |
| **short turns, own first** | 11.4, 11.6 | 21.6, 21.1 | 43, 50 | 2.80, 2.79 |

It costs 0.15 cores, and the new runs shed about 1% of their edits where the old shed none ([speed-overload.md](speed-overload.md)).
With a fixed turn of 32, a run on a busy machine collapsed. We suspect that requests crowded out merging, and so let turns grow.

## Huge pages

Merging is mostly cache and TLB misses. The kernel gave huge pages only on request, and Go never asks, so we did (`df04372`). At `a7a2e08`, one run each:

| | 40,000 for 19 s: p50 | p99 | cores | Peak: p99 | p99.9 | resident, MB |
| --- | --- | --- | --- | --- | --- | --- |
| small pages | 32.6 | 514, and shedding | 2.88 | 4.64 | 7.2 | 87-105 |
| **huge pages** | 19.8 | 76 | 2.72 | 4.55 | 14.3 | 95-104 |

Merging alone went from 12 to 8 µs an edit in one trial on a shared machine. Whether Peak's worse p99.9 is chance or the price, one run cannot say.

**Removed again.** An independent check found that about one start in nine stalled for 0.7-3.0 s before its first log line. The trick took a gigabyte from the runtime, and Go sometimes zeroes it all.
A start within 3 s is a promise, and this was only speed. Figures taken between `df04372` and its removal had huge pages, and may flatter Hot.

## What did not help

- **Smaller leaves** (96 or 64 segments, for 192): 10.4-12.1 µs against 12.1 on small pages, and 8.3-9.3 against 8.0 on huge ones. Left alone.
- **Passing over leaves by their lengths** in a deletion (`913c29d`, `3f603cc`). We guessed that the time went on leaves that the author had not seen, but deleting stayed at a third of the merge.
  Our reading is that in a hot clause the characters of one old base have been driven apart into many leaves, each of which must be visited. It is kept, but we measured no gain.

## Where it stands

| | target | measured |
| --- | --- | --- |
| p99 at 50,000 edits/s | 25 ms | **44 ms**; it holds at 40,000 |
| edits/s a core | 20,000 | **16,000** at 50,000; 17,500 when saturated |
| ceiling | 200,000 | **62,000** acknowledged when overloaded |

**These runs are short, and flatter.** An edit costs more as its base gets older, and in 12 s no base reaches the load's 60; in the 19 s runs at 40,000 and above, p99 mostly rose as they went on.

**The bottleneck that remains** is the same one: 15-18 µs to merge an edit (profiles on a shared machine, before [text-speed.md](text-speed.md) was finished), on one goroutine. Going much further needs merges in different blocks to run in parallel, which [speed-lanes.md](speed-lanes.md) later did.
