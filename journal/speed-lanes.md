# Merging one document on several cores

**Problem.** [speed-hot.md](speed-hot.md) ended with one goroutine as the ceiling, measured over 10 s. Over a minute it was worse. At `8065eb3`, 38,000 edits/s held for less than half of it and then collapsed:
32,400 a second were acknowledged, at a p99 of 23 s. The replica's goroutine was 97% busy, and `text.Apply` had 72% of that, about 21 µs an edit. Hot leaves 20 µs for everything.

Cluster figures are from `bench hot --node-env GOMAXPROCS=8` on an otherwise idle 32-core virtual machine, for the worst site, in ms above the floor. **Each is one run**, and that machine's host was sometimes busy.
Engine figures replay one recorded load (the benchmark's mix at 50,000 edits/s, with bases up to 60 s old) on an 8-core machine of its own, once each. Every variant gave the same changes and the same text.

## The engine, step by step

| | µs an edit, by the wall clock | edits timed |
| --- | --- | --- |
| before (`8065eb3`) | 18.9 | the third and fourth million |
| prefetch instructions, and deletions that fetch their leaves ahead (`146e8cb`) | 13.3 | the same |
| and scouts, 16 in step (`146e8cb`) | 12.0 | the same |
| and huge pages | 9.7 | the same |
| all that, again | 10.2 | 1.28 to 2.56 million |
| lanes, with goroutines started for each round (`0f2a4cd`), in batches of 32, 64, 128 | 9.9, 8.1, 7.3 | the same |
| **lanes, with one crew** (`ab1335b`), in the same batches | **6.7, 6.1, 5.1** | the same |

**Prefetching.** The old "prefetch" read a byte of each line, so the core stopped once its queue of loads was full. It is now the processor's instruction, in ten lines of assembly, with the old way for other processors.
A deletion in a busy clause visits a leaf for each letter of its base (the mean over all edits was 5 or 6 leaves), and nearly all of those letters are gone already. It now asks for three leaves ahead.

**Scouts** (`text/scout.go`) follow the chains of cache misses of 16 edits in step. We expected most from this, and it gave a tenth: the machine delivers a line in about 15 ns however it is asked,
as [text-speed.md](text-speed.md) had already found. In a real node, merging went only from 21 to 17 µs with all of the above. One core could not do it.

## Lanes

**The observation.** An insert's gap ends at the next character of its base, so a patch reads and writes nothing beyond its two neighbours in the base text. The root's survey names their blocks before anything is changed.

So `ApplyAll` finds every edit's blocks, on four cores; deals edits whose blocks overlap to one lane; and merges the lanes at once, each in the batch's order. Meanwhile the root, the register and the authors are only read.
A lane drafts what it would have done to them, and the drafts are completed in order on one core. That also corrects each reported offset for what other lanes did before it. Blocks split after the batch.
The merge rule's code is the same in a lane, and the result is exactly that of `Apply`, so sites need not batch alike.

- A **copy** changes the register. Its lane stops there, and the rest of that lane is merged while the drafts are completed.
- Pastes, edits of several patches and edits whose base is in the batch are merged alone.
- Under 32 edits nobody is woken, so Peak runs on one core as before. The scouts' memory is pooled.
- A round lasts only a few times as long as waking a thread. Starting goroutines twice a batch lost half the gain, so one crew stays for both rounds and spins briefly (`text/crew.go`).

**How we know it is right.** `TestBatchesAgreeWithApply` gives a twin the same edits in batches, with tiny blocks, copies, half-done sweeps and restarts, and compares every change, the text and the authors; 2,500 seeds passed.
The race detector found one real overstep, an empty patch that looked at the first leaf. Of five faults that we planted it caught three; it now checks the sweep's place, which catches a fourth, and the fifth changes nothing that can be read.
The simulator's documents are too short to use lanes.

**Not built.** *Acknowledging at commit and merging on another goroutine* would leave the merge at 17 µs, so a ceiling near 58,000, and the acknowledgement tells of overlaps.
*Only locating on other cores* would leave some 9 µs on one, by the profile. *A batched transport* cannot raise a ceiling that is in the merge.

## Around the merge

- **Refusals no longer pass through the replica** (`08f3d2d`). In the collapse above there were 4.9 million, from clients that retry at once, and they took the time that would have ended the backlog.
  Callers are also woken by another goroutine when there are eight or more.
- **Compaction** was a seventh of a node's time, since each rewrote the logs that it overlapped. A store fed a minute of Hot's writes (shared machine, seconds of CPU):

| as it was | level 0 at 16 | **at 32** (`6059a4a`) | no compression | 32 and none | memtables of 16 MB | small files | a small base level |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 29.9 | 20.0 | **16.2** | 25.0 | 12.8 | 14.0 | 21.4 | 26.6 |

The price is up to 18 tables to ask on a read, for 6. Larger memtables would cost Peak 25 MB, and no compression would cost disk for good.
