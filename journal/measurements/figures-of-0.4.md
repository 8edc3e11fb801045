# The figures of 0.4

Status: most targets are missed. [The page of figures](../../docs/performance.md) has the medians. [The result files](../../perf/results) have the latest runs of each build and scenario. [A second sitting](#the-second-sitting) replaced some of the first, which the next four sections describe. No run failed a check, and none was dropped or repeated.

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

## The second sitting

The same steps, on two fresh machines, beside 624dc21e. The aged part measured 9bc88e70, and the part with new documents c4871604. Every run passed its checks, and none was dropped or repeated.

For lack of time, a0fbfdc was not played (a variant took its ten cores in the ageing), nor was `hot` on 624dc21e. A time limit, set beforehand, ended the second part after the first run of its third round.

| the host's wait, s (the round's length) | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| aged: 624dc21e | 9 (97) | 1 (93) | 1 (93) |
| aged: the new build and its variant | 4 (154) | 2 (149) | 6 (153) |
| new documents: 624dc21e | 149 (113) | 133 (116) | 0 (51) |
| new documents: the new build and its variant | 191 (214) | 48 (207) | |

The aged part was quiet. The other was starved, but for the last Day of 624dc21e, which was its best by far.

The aged variant lacks the merge 2633b190 ([early texts](../decisions/early-texts.md)), and aged its own store. The other lacks 8e9e260c, which keeps level 0 deep. Times are in ms.

| | 624dc21e | the new build | the variant |
| --- | --- | --- | --- |
| Peak with TLS: p99 | 9.31; 8.87; 7.50 | 7.65; 7.09; 7.87 | 8.02; 6.57; 7.02 |
| the same: seen, p99 | 12.4; 12.4; 11.4 | 10.6; 10.3; 10.7 | 11.0; 10.2; 10.3 |
| the same: cores | 1.24; 1.25; 1.16 | 1.30; 1.20; 1.20 | 1.26; 1.16; 1.21 |
| the same: resident, MB | 443; 434; 444 | 461; 455; 458 | 420; 401; 416 |
| a site returns: current in | 27,965 | 13,866 | 37,798 |
| the same: live heap, MB | 360 | 420 | 362 |
| the same: resident above idle, MB | 732 | 928 | 869 |
| 20,000 edits/s: p99 | 51.6; 38.5; 41.2 | 31.2; 30.3; 35.2 | |
| the same: resident, MB | 1,114; 1,156; 1,135 | 1,776; 1,751; 1,602 | |
| Day: p99 | 82.1; 46.2; 28.1 | 19.9; 21.0 | |
| many documents: p50 | 1,264; 168 | 16.7; 20.2 | 21.4; 20.7 |
| the same: p99 | 2,504; 437 | 64.5; 314 | 186; 159 |
| the same: cores | 4.59; 4.50 | 5.93; 6.17 | 6.03; 6.01 |
| 50,000 offered: acknowledged a second | | 38,983; 49,177 | |
| the same: p99 | | 7,213; 399 | |
| the same: longest gap | | 200; 103 | |

- **Early texts do not measurably lengthen Peak's tail:** the median is 0.6 ms higher, and the ranges overlap. They brought a site back in 14 s for 38, in one run.
- **That merge saved no memory here.** Peak held about 40 MB more in every run, and the heap with a site away was 58 MB larger in its one run. That heap varies: 624dc21e had 280 MB in the first sitting and 360 in this.
- **A deep level 0 shows neither gain nor harm** in two short, starved pairs, which disagree.
