# Day, Peak and overload at the end of 0.4's speed work

Status: the last changes gain little. The aims for Day and for Peak are missed, and the one for overload is not shown.

**Method.** Three alternate runs, on a quiet machine of 32 cores, of e2df97a31 and of a build with [sieves](../decisions/sieves.md), [plans in jobs](../decisions/plans-in-jobs.md), [rounds](../decisions/rounds.md) and that day's other work. Every check passed in all of them.
To save time, three clusters ran at once on separate cores, and one node of Day and of Peak was profiled. **So the tails are longer than in [a run alone](after-the-first-speed-work.md), for both builds.** The host starved the first run of the older one. Times are ms above the floor.

| | before | after | the aim |
| --- | --- | --- | --- |
| Day, 16 s, with a naming and reconnections every 7 s: cores | 3.24, 3.10, 2.95 | 3.07, 2.97, 3.04 | 1.5 |
| merges: p50 | 16, 13, 12 | 12, 12, 12 | |
| merges: p99 | 111, 62, 61 | 60, 59, 50 | 10 |
| `if_unchanged`: p99 | 270, 179, 181 | 184, 174, 165 | 100 |
| searches and quotations, % of a node | 16, 14, 15 | 14, 13, 13 | |
| the slowest naming | 1,168, 982, 978 | 999, 861, 880 | |
| Hot at 12,000, `--formatted`, 10 s: p50 | 2,087, 42, 43 | 39, 34, 34 | |
| p99 | 5,536, 125, 178 | 138, 152, 165 | |
| cores | 3.5, 2.7, 2.7 | 2.8, 2.8, 2.9 | |
| Peak with TLS, 12 s: p50 | 4.6, 4.4, 4.2 | 4.4, 4.3, 4.7 | |
| p99 | 10.4, 9.8, 9.0 | 9.2, 10.2, 11.0 | 5 |
| seen elsewhere, p99 | 12.4, 12.2, 11.7 | 11.8, 12.0, 13.2 | 10 |
| cores | 1.14, 1.12, 1.08 | 1.14, 1.10, 1.14 | half |

No round ran at Peak, which is not busy enough, so nothing waits for one there. Day is at the edge: rounds were 0 to 6% of its node.

## Day

| % of a node, three profiles of 6 s | |
| --- | --- |
| the loop | 33-35 |
| requests, with their HTTP and TLS | 31-35 |
| of which searches and quotations | 13-14 |
| watchers | 8-17 |
| the scheduler | 6-8 |
| the links | 5-6 |
| the log and the store | 4 |
| within all of those: system calls; allocating; merging | 18-24; 13-14; 3-4 |

In a longer profile on crowded cores, no function that the loop's admitting or applying calls had over 3.3%. We found nothing small and safe that would show.

**The roofline.** A node serves about 2,100 requests a second, applies about 4,000 entries, and makes up to 12,500 writes for the contract's 50 watchers. At [the unit costs that were reasoned for Firm](where-the-time-goes.md#the-limit), that is 0.4 cores, and searches add 0.4 as they are.
So 1.5 is possible, but only by halving every part. Free searches would leave 2.6.

**A naming** takes 0.8 s, as four steps in turn wait for another site, and one of those carries 3 MB. The first after a quiet spell also had to open bulk connections, which are now opened while the name is being taken.
That change by itself, on crowded cores with namings 21 s apart: the slowest took 1,276, 1,305 and 1,264 ms, against 1,504, 1,652 and 1,563. The median stayed at 0.8 s.

## Peak

Watchers are 41 to 46% of the profiled node, the loop 26 to 32, the scheduler 13 to 15, the log and the store 12 to 14, the links 9 to 12, and requests 9 to 11. About half of all is system calls, and merging is 5 to 7.
Each of 50 watchers costs a write every 4 ms, and to write less often is to make them wait. [The roofline](../decisions/peak-tail.md#how-far-from-the-roofline) and [the one thread that was tried](../decisions/as-few-threads.md#a-quiet-node-cheaper-cycles-and-why-not-one-thread) stand. The ring log was never tried.

## A formatted contract is much slower than a plain one

Plain text had a p50 of 8 ms [at 10,000 edits/s](../decisions/one-busy-document.md#measured), and formatted text has 34 at 12,000. In one profile at 5,000, on crowded cores, ordinary plans were 14% of a node, and **a few long ones 25%.**
An edit that types a clause's number, as in "clause 4.2", counts all the paragraphs of its base, to record which clause is meant (`read.unrecordedAmong`). If the number names none, nothing is recorded, and the next such edit counts again. Such a plan also has the text come back from its jobs.
The next step is to skip that in a document with no numbered list, or to share the count between versions. The second [was built later](../decisions/kept-counts.md).

## Overload with retries

`bench overload --batch 2ms --duration 12s`, on one document, with one core for each node and three for the load. The newer build only.

| offered a second | acknowledged a second | of the first row, % | in the last fifth, % |
| --- | --- | --- | --- |
| 40,000, with no retries | 14,700; 15,200; 16,300 | | |
| twice that result, with retries | 21,700; 21,900; 24,100 | 148; 144; 148 | 142; 115; 112 |
| five times, with retries | 15,100; 14,100; 14,100 | 103; 93; 87 | 98; 86; 72 |

**The first row is no true ceiling,** as the second shows. The first and third ran beside the other two clusters, and the second mostly after those had ended, which may explain the gap. Against the second row, the third keeps 59 to 70%.
On crowded cores, a cluster that had carried 15,700 kept 70% of that at twice, and 67% at five times. So 90% is not shown, and is probably missed on full cores.

Every edit got an answer, and the light writers had 94 to 100% of theirs taken. In one of the runs at twice, and in the crowded one, 1,471 and 2,453 attempts timed out. The load had taken a node for silent in both, and so probably cut those off itself.
At five times, reading and answering batches was 28% of a node, in one profile. [Reading the first attempt of a refused edit](../decisions/overload-with-retries.md#what-failed-and-what-is-left) thus bounds what a full core can keep at about 80%.

## The other aims for one document

| aim | its profile, roofline and trials |
| --- | --- |
| 80,000 edits/s, and the tail at 20,000 and 50,000 | [one busy document](../decisions/one-busy-document.md#what-limits-it-now) |
| 80 MB of heap, and a copy in 3 s | [details on the disk](../decisions/details-on-disk.md#one-large-document) |
| 20,000 for five minutes, 10,000 for an hour, and Peak on an aged text | not run here |
