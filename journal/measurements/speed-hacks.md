# Which of the hand-made speed-ups still pay

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**Problem.** Version 0.1 had five parts that exist only for speed, and each is a risk: a second HTTP/1.1 loop (`express`), writes below TLS so that one goroutine could serve many watchers (`eager`),
a goroutine that keeps Go's monitor thread quiet (`alarm.Hush`), pacing of the garbage collector (`heap`), and the merge on several cores with its prefetch instructions.
Since then the node has gained [one loop](../decisions/node-loop.md), [batches of edits](../decisions/batches.md) and [merging in jobs](../decisions/documents-apart.md). We expected that to have made all five useless. **Only `eager` was, and it is deleted.**

The rule: Peak's p99 and visibility must not get worse, clients that do not batch must not lose much at Hot, the wait comes before the CPU, and between equals less code wins.

**Method.** One throwaway build of 1e56006 switched each part off by an environment variable. The variants ran one after another, at least three times each, on an otherwise idle 32-core virtual machine, with each node and the load pinned to 8 cores.
The runs are short (5 to 12 s), on a new document and without TLS. Every run's checks passed. The tables give every run: waits in ms above the floor at the worst site, and the mean cores of the three nodes.

## First series: each part off by itself

| load | switched off | ack p99 | visibility p99 | cores | resident MB |
| --- | --- | --- | --- | --- | --- |
| `bench peak` | nothing | 6.9, 5.9, 5.6 | 20.4, 20.2, 20.0 | 0.64, 0.59, 0.57 | 108 to 112 |
| | `express` | 6.1, 6.1, 6.5 | 20.3, 20.8, 20.1 | 0.67, 0.63, 0.64 | 109 to 111 |
| | `eager` | 6.2, 6.4, 6.3 | 20.2, 19.9, 20.2 | 0.66, 0.61, 0.61 | 106 to 110 |
| | `Hush` | 6.0, 4.9, 5.7 | 20.6, 20.2, 20.0 | **0.76, 0.73, 0.74** | 106 to 110 |
| | pacing | 6.9, 6.4, 5.3 | 20.7, 20.1, 19.7 | 0.62, 0.59, 0.59 | 117 to 126 |
| | all five | 5.6, 5.3, 5.5 | 20.2, 20.0, 20.3 | 0.82, 0.78, 0.80 | 128 to 131 |
| `bench hot --rate 25000` | nothing | 15.5, 18.7, 15.7 | 29, 29, 26 | 2.38, 2.32, 2.21 | 797 to 858 |
| | `express` | 21.5, 18.2, 17.9 | 29, 28, 29 | **2.73, 2.68, 2.56** | 825 to 872 |
| | `eager` | 16.6, 18.8, 15.9 | 27, 27, 26 | 2.33, 2.33, 2.18 | 799 to 860 |
| | `Hush` | 39, 16.7, 108 | 50, 29, 127 | 2.83, 2.49, 2.28 | 806 to 866 |
| | pacing | 15.3, 20.2, 17.0 | 28, 29, 29 | 2.36, 2.35, 2.24 | **255 to 269** |
| | all five | 15.6, 15.6, 14.7 | 27, 27, 26 | 2.79, 2.73, 2.70 | 307 to 318 |
| `bench hot --batch 2ms` (50,000/s) | nothing | 93, 24, 23 | 94, 36, 37 | 2.58, 2.69, 2.66 | 863 to 917 |
| | `eager` | 21, 26, 22 | 32, 37, 33 | 2.58, 2.71, 2.61 | 806 to 901 |
| | pacing | 24, 24, 24 | 35, 36, 35 | 2.52, 2.66, 2.64 | **398 to 405** |
| | the merge on several cores | **36, 41, 38** | 45, 46, 43 | 2.36, 2.40, 2.41 | 833 to 909 |
| | that, interleaved lookups and prefetching | **71, 372, 119** | 77, 383, 151 | 2.35, 2.54, 2.43 | 833 to 886 |

We did not explain the slow runs at Hot with nothing off and with `Hush` off. The runs with all five off suggest that `Hush` was not the cause.

## Second series: the doubtful cases

Pacing was off throughout.

| load | also switched off | ack p99 | cores |
| --- | --- | --- | --- |
| `bench hot --rate 40000` | `eager` | 21, 25, 22 | 3.55, 3.55, 3.50 |
| | and `express` | **133, 94, 30** | 4.17, 4.11, 4.09 |
| `bench peak`, six runs | `eager`, `express` | 5.8, 5.6, 6.0, 6.3, 7.0, 6.6 | 0.61 to 0.72 |
| | and `Hush` | 4.9, 5.6, 5.5, 5.8, 7.5, 6.5 | **0.75 to 0.86** |
| `bench peak --watchers 5000` | nothing | 12.6, 12.8, 14.1 | 1.02, 0.99, 1.14 |
| | `eager` | 12.5, 13.9, 13.6 | 1.11, 1.12, 1.31 |
| `bench peak --range-watchers 10000` | nothing | 8.1, 8.9, 10.3 | 0.80, 0.83, 0.89 |
| | `eager` | 8.9, 9.8, 10.5 | 0.95, 1.01, 0.91 |
| `bench hot --batch 2ms` | `eager`, `express` | 27, 87, 28 | 2.75, 3.13, 2.77 |
| | and prefetching alone | 26, 122, 28 | 2.83, 3.29, 2.88 |

The host was busy during the second run of both Hot loads. With 20,000 watchers of ranges the load gave no report in either variant, probably for want of file descriptors.

## Decisions

- **`eager` is deleted**, with the feed's shared writer: about 400 lines with their tests. Peak and Hot are the same without it.
  The price is with thousands of watchers: about 0.1 cores in the mean of the nodes, and with 10,000 ranges a p99 that was 0.2 to 0.9 ms longer in each pair, which is less than the runs differ among themselves.
- **`express` stays.** It saves 14% of the CPU for clients that do not batch, and without it 40,000 edits/s missed 25 ms in every run. It can go once such clients no longer matter at that rate.
  Whoever deletes it must have the connection limiter remember which connections it has let stay. Today a connection at work escapes being closed at a nearly full port only because `express` serves it.
- **`Hush` stays.** Its 46 lines save a fifth of Peak's CPU. It may cost some waiting: p99 was higher with it in six of nine pairs, and by 0.3 ms on average. We could not tell that from noise, and longer runs should look again.
- **The merge on several cores stays.** It costs a quarter of a core at 50,000 edits/s, and is what brings p99 to about 25 ms there.
- **Prefetching stays.** It saves only 3 to 5% at Hot on a new document, but searches use it too. On a busy machine, `BenchmarkAgedContract` took 0.54 to 0.76 ms of CPU for a search with it and 0.78 to 2.3 without,
  and 1.0 to 1.3 ms for a quotation with it and 1.4 to 2.0 without. The target is 1 ms.
- **Pacing stays, for memory and not for speed.** We had deleted it after the first series, and took that back because [starts](starts-and-refills.md) had meanwhile come to depend on its small room for garbage. Two runs each of
  `bench starts --documents 100 --edits 400000 --age-tail 5s`, on a busy machine, with that newer pacing and with `--node-env GOGC=100`:

| MB | settled, above idle | peak, one site restarts | peak, all restart | peak while ageing |
| --- | --- | --- | --- | --- |
| pacing | 279, 281 | 167, 169 | 257, 319 | 900, 868 |
| Go's default | 321, 327 | 211, 209 | 310, 345 | 545, 519 |

**Left open.** The 512 MB of room that pacing gives a busy node bought nothing at Hot, and doubled or tripled the resident memory. We did not try it smaller, nor on Firm or an aged document.
