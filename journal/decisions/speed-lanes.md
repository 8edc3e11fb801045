# Merging one document on several cores

Status: stands.

**Problem.** [speed-hot.md](speed-hot.md) ended with one goroutine as the ceiling, measured over 10 s. Over a minute it was worse. At `8065eb3`, 38,000 edits/s held for less than half of it and then collapsed:
32,400 a second were acknowledged, at a p99 of 23 s. The replica's goroutine was 97% busy, and `text.Apply` had 72% of that, about 21 µs an edit. Hot leaves 20 µs for everything.

Cluster figures are from `bench hot --node-env GOMAXPROCS=8` on an otherwise idle 32-core virtual machine, for the worst site, in ms above the floor. **Each is one run**, and that machine's host was sometimes busy.
Engine figures replay one recorded load (the benchmark's mix at 50,000 edits/s, with bases up to 60 s old) on an 8-core machine of its own, once each. At equal lengths, every variant gave the same changes and the same text.

## The engine, step by step

| | µs an edit, by the wall clock | edits timed |
| --- | --- | --- |
| before (`8065eb3`) | 18.9 | the third and fourth million |
| prefetch instructions, and deletions that fetch their leaves ahead (`146e8cb`) | 13.3 | the same |
| and scouts, 16 in step (`146e8cb`) | 12.0 | the same |
| and huge pages, as in the rows below | 9.7 | the same |
| all that, again | 10.2 | 1.28 to 2.56 million |
| lanes, with goroutines started for each round (`0f2a4cd`), in batches of 32, 64, 128 | 9.9, 8.1, 7.3 | the same |
| **lanes, with one crew** (`ab1335b`), in the same batches | **6.7, 6.1, 5.1** | the same |

**Prefetching.** The old "prefetch" read a byte of each line, so the core stopped once its queue of loads was full. It is now the processor's instruction, in ten lines of assembly, with the old way for other processors.
A deletion in a busy clause visits a leaf for each letter of its base (the mean over all edits was 5 or 6 leaves), and nearly all of those letters are gone already. It now asks for three leaves ahead.

**Scouts** (`text/scout.go`) follow the chains of cache misses of 16 edits in step. We expected most from this, and it gave a tenth: the machine delivers a line in about 15 ns however it is asked,
as [text-speed.md](text-speed.md) had already found. In a real node, merging went only from 21 to 17 µs with all of the above, on a busier host. One core could not do it.

## Lanes

**The observation.** An insert's gap ends at the next character of its base, so a patch reads and writes nothing beyond its two neighbours in the base text. The root's survey names their blocks before anything is changed.

So `ApplyAll` finds every edit's blocks, on four cores; deals edits whose blocks overlap to one lane; and merges the lanes at once, each in the batch's order. Meanwhile the root, the register and the authors are only read.
A lane drafts what it would have done to them, and the drafts are completed in order on one core. That also corrects each reported offset for what other lanes did before it. Blocks split after the batch.
The merge rule's code is the same in a lane, and the result is exactly that of `Apply`, so sites need not batch alike.

- A **copy** changes the register. Its lane stops there, and the rest of that lane is merged while the drafts are completed.
- Pastes, edits of several patches and edits whose base is in the batch are merged alone.
- Under 32 edits nobody is woken, so Peak runs on one core as before. The scouts' memory is pooled.
- A round lasts only a few times as long as waking a thread. Starting goroutines twice a batch lost half the gain, so one crew stays for both rounds and spins briefly (`text/crew.go`).

**How we know it is right.** `TestBatchesAgreeWithApply` gives a twin the same edits in batches, with tiny blocks, copies, half-done sweeps and restarts, and compares every change, the text and the authors; 2,500 seeds passed (500 of them with the crew).
The race detector found one real overstep, an empty patch that looked at the first leaf. Of five faults that we planted it caught three; it now checks the sweep's place, which catches a fourth, and the fifth, by our reading, changes nothing that can be seen.
Lanes need a long document and 32 edits at once, so the simulator and a Peak load hardly reach them; the Hot benchmark's checks do.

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

- **A long window is swept in shorter steps** (`609fee8`): 24 segments for each edit, not 128. Over the seventh and eighth million the engine took 6.8 µs an edit for 8.9, but had purged less, and held 545 MB for 495. Before this work it took 21.2.

## Huge pages, a second time

We moved a busy heap to huge pages with `MADV_COLLAPSE`, a few at a time (`4a2e8ef`), which costs a start nothing. On one core it saved a fifth of the engine's time.
But on a fresh virtual machine the first Hot run fell seconds behind, twice in two tries, with the replica's goroutine half idle and a third of a core in that call; a second run on the same machine had a p99 of 30 ms.
Our reading is that the host was supplying the memory while the kernel held the process's lock. Using each page beforehand (`609fee8`) ended the collapse. Then, 19 s at 50,000, in this order:

| | huge | small | huge | small |
| --- | --- | --- | --- | --- |
| p99 | 166 | 33 | 56 | 58 |
| cores | 3.53 | 3.44 | 3.33 | 3.35 |

The host was busy for the last two. With no gain to show beside lanes, they were **removed** (`88b0e9e`).

## Where it stands

At `88b0e9e`. The first row is 90 s of Hot straight after ageing at full speed with a tail of only 5 s, so the window already held 3,600,000 edits, and reached about 7 million.

| | offered | acknowledged | p50 | p99 | cores | edits/s a core |
| --- | --- | --- | --- | --- | --- | --- |
| aged, the first 55 s | 50,000 | 50,000 | | 24 to 74 in nine samples; 274 and 344 in two | | |
| aged, all 90 s | 50,000 | **42,400: it collapsed** | 31 | 44,500 | 4.46 | 9,500 |
| new document, 19 s (`609fee8`, small pages) | 50,000 | 50,000 | 15 | 33 | 3.44 | 14,500 |
| new document, 20 s | 65,000 | 65,000 | 17 | 41 | 4.36 | 14,900 |
| new document, 10 s | 80,000 | 70,700 | 63 | 3,300 | 4.82 | 14,700 |
| Peak, new document, 20 s | 2,000 | 2,000 | 1.8 | 3.7 | 0.68 | |

**Hot is still missed**: p99 for 25 ms, the rate for each core for 20,000, and 50,000 is not sustained. We did not measure what this work alone costs or gains at Peak.

**The collapse was not explained** [until later](hot-collapse.md). It began some 130 s after the first edit, which is when the first sweep of the window is due. It did not end while the load lasted, and that run **failed its check**:
17,937 edits were refused with 503 until their clients gave up. No other check failed. We have no profile of it. The suspects, in order:

1. The sweep adds 2 µs or more to each edit on the one goroutine, and copies every leaf while a checkpoint holds them. It could run in lanes too.
2. Once behind, 11 million immediate retries take the cores that the lanes need, and late IDs are looked up on the disk, now in more tables. Nothing slows such clients.

**The rest of the time**, at 50,000 edits/s, is about 67 µs of CPU for each edit at each node (`6059a4a`, 8 s of profile): merging 20, HTTP 16, the replica's other work 7, checkpoints about 8, the scheduler 6, compaction 4, watchers 3.
The replica's goroutine is 80% busy, half of it in the merge, but batches grow with the load and get cheaper. The collector marks for 25 ms every 3 s, which is about the 1% that p99 allows.
