# The figures of 0.4

Status: most targets are missed. [The page of figures](../../docs/performance.md) has the medians. Every run is in [the result files](../../perf/results), in the order in which it was made. No run failed a check, and none was dropped or repeated.

## Method

The steps of `perf/run.sh`, in two parts, each on a fresh virtual machine of 32 AMD EPYC cores. The older builds are a0fbfdc and 624dc21e. Each round played those two, and then the new one.

| part | the new build | scenarios |
| --- | --- | --- |
| new documents | the product at 64c245d62 | `day`, `hot`, `flood`, `firm`, `dry-pool`, `idle` |
| aged documents | the product at 5ed6d2c39 | `perf -age-tail 1m age` and `perf engine` once; `peak`, `secure`, `kill`, `warm`; the other systems |

Later commits of the release were not measured. For lack of time, we left out `pause` and the third run of the other systems before the second part began. A process could have 20,000 descriptors in the first part.

## What the host withheld

These are the seconds for which the machine's cores waited for the host's, summed over the cores, and in brackets the round's length. The ageing has no such figure.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| new documents: the older builds | 512 (205) | 294 (211) | 124 (171) |
| new documents: the new build | 36 (211) | 178 (230) | 579 (279) |
| aged documents: the older builds | 28 (323) | 76 (318) | 17 (318) |
| aged documents: the new build | 26 (306) | 16 (302) | 32 (195) |

**Five of the first part's six rounds were starved,** and the new build's figures follow that wait. The older builds had no quiet round there, so that part sizes no gain.

## Single runs

Rounds 1, 2 and 3. Times are p99s, in ms above the floor.

| | a0fbfdc | 624dc21e | the new build |
| --- | --- | --- | --- |
| Peak | 12.1; 13.0; 6.6 | 8.1; 7.4; 8.9 | 9.3; 6.7; 7.1 |
| Peak with TLS |  | 10.9; 8.5; 8.8 | 14.4; 7.8; 17.4 |
| a site killed | 209; 193; 182 | 30.6; 9.7; 10.8 | 8.5; 8.3; 7.8 |
| Day |  | 145; 73.6; 56.1 | 22.9; 31.7; 52.5 |
| 20,000 edits/s | 78.7; 29.1; 34.0 | 310; 139; 53.4 | 43.9; 33.4; 41.3 |
| 50,000 offered: acknowledged a second | 39,502; 29,788; 42,247 | 24,046; 21,842; 28,240 | 39,108; 28,917; 22,432 |
| 80,000 offered: the same |  |  | 39,440; 33,708; 23,405 |
| many documents |  | 1,099; 2,830; 9,298 | 53.7; 65.0; 1,387 |

## What they show

- **Memory is worse than in both older builds.** With a site away for 3,600,000 edits, the live heap was 372 MB, against 222 and 280, and a target of 80. It is one run, and we did not look for the cause.
- **Peak has not measurably changed.** The three builds' ranges overlap. With TLS the new build's median is the worse one, by two runs in which the load was later too.
- **20,000 edits/s on an aged text** has a shorter tail than in 0.3.1, for a quarter more cores. The first build needs fewer than either.
- **No build carried 50,000 edits/s in one document,** even in the quiet round. The load program was itself seconds late in all those runs, so they do not tell the nodes' ceiling from the machine's. An earlier build of 0.4 came closer: see [whether the ceiling fell](has-hot-got-slower.md).
- **Hocuspocus fell behind at 3,000 edits/s,** where [an earlier run](figures-after-the-rebuild.md), on other machines, at times carried 4,000. We did not find why. It shared this machine with the other systems.
