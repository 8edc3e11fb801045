# The figures after the rebuild

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**The problem.** [The page of figures](../../docs/performance.md) still had 0.1's tables, and `make performance` had never run from start to finish. 0.1's page is in the history, at 834a5a7.

## The whole run

`perf/run.sh 1` ran to its end on three 8-core machines at 21f7fa8, in 46, 47 and 50 minutes. Nothing in it broke. The programs were built elsewhere, by `perf/build.sh`, which is now a step of its own.
Since then it has gained Day, an idle node and 15,000 edits/s, and its long runs are at lower rates. **In that form it has run only in pieces.**

It found that the history's index, then ten minutes old, [cost far more than was thought](../decisions/history-index.md#what-the-main-job-pays). So only its figures for the other systems are on the page.

| after 3,600,000 edits | 834a5a7 | 21f7fa8 | a683c91, on other machines |
| --- | --- | --- | --- |
| live heap, MB | 51, 50, 50 | 774, 767, 751 | 120, 118, 128 |
| Peak's p99, ms | 11.5, 4.0, 4.5 | 20.6, 19.8, 18.8 | 6.4 |
| Peak's cores | 0.78, 0.64, 0.63 | 1.75, 1.74, 1.75 | 0.85 |
| the ceiling, edits/s | 15,000; 12,188; 18,750 | 3,282; 9,375; 1,758 | 10,313; 10,313; 30,000 |

At 21f7fa8, Hot and all nine runs of three minutes (20,000, 30,000 and 50,000 edits/s) **failed their checks**: edits were refused until their clients gave up, and in the long runs some got 410 after waiting two minutes.

## Where the page's figures come from

Every run is in `perf/results`, as it was at 624dc21e. The baseline is 834a5a7.

| tables | our commit | machines |
| --- | --- | --- |
| Peak, idle, and 15,000 and 50,000 edits/s | a683c91 | One of 32 cores, with the builds in turn, on new documents. Its host withheld 244, 232 and 55 core-seconds from the baseline's rounds, and 149, 272 and 317 from ours. |
| Day, failures, catch-up, the ceiling, overload, the pool and neighbours | a683c91 | Three of 8 cores. Each ran the baseline and then ours. The third was nearly twice as fast as the others. |
| three minutes at one rate, our text engine, and the aged Peak | a683c91 | One of 8 cores, one run each. |
| history | 0a1230f | The same one. |
| etcd, Hocuspocus, Yjs and Loro | | The three of the whole run. |

Two changes came later, and are in none of these: the index no longer keeps its last job in memory, and bulk copies are paced.

## The worse runs, and what they show

| each run, in order | 834a5a7 | a683c91 |
| --- | --- | --- |
| Peak's p99, ms | 5.5, 6.9, 4.6 | 8.4, 11.3, 12.4 |
| Peak's cores | 0.79, 0.73, 0.72 | 0.85, 0.99, 0.87 |
| idle cores | 0.09, 0.10, 0.09 | 0.07, 0.08, 0.08 |
| Hot for 15 s, acknowledged a second | 34,718; 36,830; 50,004 | 20,060; 18,418; 16,575 |
| catch-up, ms | 1,268; 1,248; 998 | 1,702; 1,840; 1,617 |
| ageing at full speed, edits/s | 42,161; 50,863; 77,479 | 20,251; 20,404; 22,623 |
| 15,000 edits/s on the 8-core machines, p99 | 13, 10, 5.9 | 19, 30, 10 |
| Day's p99, ms | failed, at 576 to 841 edits/s | 182, 126, 12.6 |

- **Two of our runs failed their checks.** In the third of Hot, 404 edits were refused until their clients gave up. In three minutes at 20,000 edits/s, 431,125 were, and 2,466 got 410.
- **Peak was worse than 0.1's in every pair.** With the index switched off it had been about 1 ms better, so the index is not most of that.
- **One document carries about half of what it did.** At 451d42d with no index, 15,000 edits/s fell to 8,600 after half a minute on two of three machines, so a run of 10 s flatters it.
  We did not profile that. [Earlier profiles](../decisions/hot-day-and-pastes.md#conflicts-then-cost-more-than-all-this-gained) put half of the merge in conflicts.
