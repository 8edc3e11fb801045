# Has one document's ceiling fallen?

**We found no cause in the code, and the ceiling itself has not been timed side by side on a quiet machine.**

At 50,000 offered, 7786f4482 [acknowledged 45,700 to 49,000 edits/s](after-the-first-speed-work.md). Some hours later 64c245d62 got 39,100 in the one run whose host was hardly starved, and 22,400 and 28,900 in starved ones. Those runs lasted 15 s, not 12.
Details on disk, caps, sieves, search, route metrics and backups had come between. So we compared the profiles of 7786f4482 and 95e1c2236, on a crowded machine.

## CPU for an edit

Alternate runs on seven shared cores, at 8,000 to 10,000 edits/s, said little: 7786f4482 took 108 to 137 µs an edit, e2df97a31 108 to 123, and 95e1c2236 112 to 144. In one run each at 14,000, batched, the first took 98 and fell behind, and the last took 108 and kept up.
So those two ran **at once on the same cores**, each at 5,000 edits/s of `bench hot`, three times. The figures are µs for an edit at one node, from 25 s of all three nodes' profiles. Every check passed.

| | 7786f4482 | 95e1c2236 |
| --- | --- | --- |
| everything | 129, 128, 130 | 132, 133, 127 |
| the shard's step, which is serial | 24.2, 24.0, 23.2 | 25.8, 24.3, 25.8 |
| of that, the rows for caps (`drawUnderCaps`) | none | 0.5, 0.6, 1.0 |
| the jobs that have the text | 21.0, 21.5, 19.6 | 22.0, 21.7, 19.5 |
| their partitions | 18.5, 19.4, 19.6 | 17.5, 19.0, 17.7 |
| the search indexer | none | 0.1, 0.2, 0.1 |

The step costs about 6% more, and half of that is the rows for caps. It [is not what limits a document](../decisions/one-busy-document.md#what-limits-it-now) at 48,000 edits/s, so we changed nothing. No other suspect shows in the profiles.
All of the day's draws together (`drawn.add`) are an eighth of the step, since each walks a tree twice. That is the place to look once the step is the limit.

## An idle node

It was said to have gone from 0.09 cores to 0.18, but those figures are from different days, and no older build ran beside the later one. Here three builds ran at once, with `GOMAXPROCS=32`, for 10, 10 and 40 s.

| | 624dc21e | 7786f4482 | 95e1c2236 |
| --- | --- | --- | --- |
| cores | 0.11, 0.10, 0.09 | 0.10, 0.11, 0.10 | 0.12, 0.12, 0.10 |
| wakings of threads a second | 2,350, 2,510, 2,400 | 2,220, 2,440, 2,380 | 2,250, 2,350, 2,550 |

The search indexer reads the contract once, 5 s after its last edit, in 0.13 s. That falls within a pause of 10 s, and adds 0.01. We could not make 0.18 appear, and do not know its cause.

## Not measured

Nothing here ran above 14,000 edits/s, so a cause that acts only near the ceiling is not ruled out. One candidate is that a busy node [no longer pauses between syncs](../decisions/rounds.md), which was never timed by itself. Three alternate runs of the two commits on a quiet machine would settle the question.

## On a quiet machine

Three alternate runs of 7786f4482 and the release's code (ab4ac449b), on 32 cores, on new documents, under one load program. Every check passed. The host took most from the earlier build's first run and the release's third.

| | 7786f4482 | the release |
| --- | --- | --- |
| Hot at 50,000, 12 s: acknowledged a second | 42,600, 47,400, 47,500 | 46,900, 46,900, 42,500 |
| the same: p99, ms | 3,397, 1,539, 1,202 | 2,534, 2,131, 4,151 |
| the same: the longest gap between acknowledgements, ms | 192, 214, 133 | **1,081, 630, 933** |
| Peak with TLS, 12 s: p99, ms | 6.9, 6.5, 7.1 | 6.6, 6.1, 6.2 |
| the same: seen elsewhere; cores | 10.0 to 10.5; 1.12 to 1.21 | 9.8 to 10.1; 1.06 to 1.14 |
| idle, cores | 0.13 | 0.13 to 0.14 |

So the ceiling has not fallen, and the low figures of the release's run came from its host. But beyond its ceiling the release stalls for up to a second, which the earlier build did not. That is [traced in part](../decisions/at-the-ceiling.md).
