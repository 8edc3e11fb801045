# Hot, overload, idle and range watchers after the rebuild

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**The question.** The rebuild set targets for one hot document, for an idle node and for watchers of ranges, and asked that overload be shed safely. This entry has the figures, against 0.1 (`834a5a7`).
**Nearly all the speed targets are missed**, and with clients that do not batch the new engine is slower than 0.1. Memory stayed within its budget. One wrong answer was found and mended.

**How they were taken.** Each experiment had an 8-core virtual machine to itself, which held the three nodes, the links and the load. That is a quarter of the machine on which 0.1's figures were taken, so compare only within a row.
The machines differed, and some became slower from one minute to the next with no stolen time reported: one command gave a p99 of 84 ms, and then collapsed twice. So the builds took turns, and every run is given, in order.
"Now" is `564a74f` unless another commit is named. Both builds ran under its load (`--binary`), on a new document. Waits are in ms above the floor, and cores are the busiest node's.

## Idle: missed

`quillmesh dev`, and each node's CPU time over 30 s.

| target | 0.1 | now |
| --- | --- | --- |
| 0.02 cores | 0.096; 0.096; 0.096 | 0.101; 0.105; 0.096 |

In a profile, 63% is the loop stepping all 64 replicas for each answer to a probe, and no one part of a step stands out. Another 16% is the scheduler. Only shards that sleep would reach the target ([node-loop.md](../decisions/node-loop.md)).

## Hot: missed

The target is 50,000 edits/s for 10 minutes with 150 watchers and a p99 of 25 ms, and 25,000 edits/s for each core.

| `bench ceiling --duration 6s` | highest rate with p99 within 25 ms | edits/s for each core there |
| --- | --- | --- |
| 0.1 | 23,750; 25,000; 25,000 | 16,300; 15,300; 15,600 |
| now, single edits | 20,000; 20,000; 20,000 | 13,800; 13,400; 13,500 |
| now, `--batch 2ms`, on another machine | 16,250; 22,500; 20,000 | 15,100; 17,200; 18,300 |

| `bench hot --batch 2ms` | acknowledged a second | p99 | edits/s for each core |
| --- | --- | --- | --- |
| 30,000 for 30 s, on the quickest machine | all | 14.7 | 23,800 |
| the same on a slow one | all | 125; 150; 192 | 17,300 to 17,900 |
| 40,000 for 30 s, while being profiled | all | 40 | 25,800 |
| 50,000 for 30 s (the last three at `c157319`) | all; all; 29,495; 22,172 | 132; 84; 44,279; never | 27,600; 26,200; 16,700; 12,500 |
| **25,000 for 10 minutes** | all, and every check passed | 36 | 15,700 |

So batches can reach the target for each core, but not with the target's wait. The two runs at 50,000 that fell behind failed their check, because edits were refused until their clients gave up.

**With single edits, the new build collapses at a rate that 0.1 carries.** On one slow machine, at 20,000 a second for 30 s:

| build | acknowledged a second | p99 | cores |
| --- | --- | --- | --- |
| 0.1 | all | 90; 88; 80 | 1.54 to 1.58 |
| now | 18,400; 16,991; 15,094 | 4,336; 13,292; 20,613 | 1.70 to 1.83 |
| `c157319`, changed to write no images | all | 96; 280; 149 | 1.52 to 1.60 |

**The 10-minute run with single edits, at 20,000, failed.** It fell behind in its first half minute and never caught up. It acknowledged 12,036 a second, while its clients retried 25,600,000 refusals and gave up 4,200,000 edits.
Another 116,715 got 410 after their long waits. The nodes and the load were then using 7.8 of the 8 cores. The checks of the text and the ledger passed.
On a quicker machine the same rate held for three minutes, with a p99 of 41.

### What limits one document

In a profile of one node at 40,000 batched edits a second, merging was about a quarter of the CPU, **writing images 20%**, the loop 15%, and writing to watchers 11%. Taking in the batches was 3%.
The loop was busy for less than a third of the time, so it is no longer the ceiling, as the shard's goroutine was in 0.1. On these machines the ceiling is the CPU that three nodes and the load share.

Images are the new cost. One is due when replaying the history would take a quarter longer than decoding a new image ([documents-apart.md](../decisions/documents-apart.md)), and at Hot that is every few seconds.
Each holds two minutes' deleted text, and all three sites write their own. Without them the collapse above did not happen, and one pair of runs at 50,000 batched went from 1.91 cores and a p99 of 84 to 1.57 and 32.
The next two pairs fell behind with or without images. Fewer images mean a longer replay at a start, so it is a trade-off.

We tried one cure on `e22ed9b`, and did not keep it: soon after an image, the next needs four times as much replay. At 30,000 batched it saved 0.1 to 0.2 cores, and p99 was 382, 175 and 190 for 630, 6,031 and 318.
But single edits at 20,000 still collapsed in all four runs on two slow machines, as did the unchanged build, while 0.1 held in its three. So images are at most part of that cause.

What would break first at 100 and 1,000 nodes a site is in [scale.md](../decisions/scale.md), and was not measured again.

## Overload: one wrong answer, mended

`bench overload` offers twice the ceiling for 20 s, with no retries, and then half of it. The new build had `--memory 1GB`; 0.1 has no budget. Memory is the highest that any node reached.

| offered | build | acknowledged a second | memory, MB | p99 back within 25 ms after, s |
| --- | --- | --- | --- | --- |
| 50,000, single | 0.1 | 27,946; 32,728; 31,065 | 916; 907; 874 | 0.3; 0.6; 0.1 |
| | now | 20,401; 24,232; 25,487 | 862; 808; 832 | 3.0; 0.1; 0.4 |
| 60,000, batched | now | 54,518; 44,725; 36,019 | 847; 823; 815 | 0; 0.3; 0.2 |
| 100,000, batched | now | 68,056; 34,143; 35,711 | 842; 836; 832 | 0; never; never |

Every answer in those runs was right. In the two marked "never", all of the 25,000 a second that followed were acknowledged, with a p99 of 38 to 131 ms. That rate was probably over the machine's ceiling by then.

**Twenty seconds hid a bug.** Held for three minutes, the batched overload met 413 `too_large` after 70 s: 4,893,738 times, for keystrokes too. So did single edits, and a budget of 512 MB.
The versions of the last two minutes must stay usable, so about 2,000,000 edits in that time bring the document to the most that it may weigh with 1 GB. Refusing was right, and kept the nodes under 900 MB.
But 413 tells a client to give up, and this weight goes by itself. Since `e22ed9b` the answer is 503 while more than half of the document's usable versions are kept only for being recent.
With that change, three runs of three minutes met no 413 and stayed within 865 MB. The p99 was back after 0.2, 6.3 and 0.4 s. The first failed its check, because 60,307 edits were refused until their clients gave up.
At 512 MB, one run of 100 s passed its checks in 445 MB, but was not back to normal in the 10 s that followed.

**So a long overload on a small budget misses the 5 s.** The document takes no edits until those versions expire, whether or not the load has ended: 72 to 89 s in those three runs. A shorter window would avoid that, and break the promise that it exists for. The default budget on these machines, 8 GiB, allows about nine times the weight.
The stall was [mended](../decisions/flood-rate-limit.md) later.

## Watchers of ranges: missed

`bench peak --duration 30s --range-watchers N`. 0.1 has no such watches. The target is 20,000 at one site with no change in the acknowledgements' p99.

| watchers | p99 | cores |
| --- | --- | --- |
| none | 4.2; 4.2; 3.4 | 0.76; 0.79; 0.73 |
| 5,000 | 6.8; 6.3; 7.7 | 1.06; 1.00; 1.22 |
| 12,000, at `e22ed9b` on another machine, where none gave 7.5 | 17.0; 17.5 | 2.00; 2.01 |

A process could open only 20,000 files, so the benchmark refused 20,000 watchers. One run with 17,000 failed: the load took 5.3 of the 8 cores, and its final reads at the watchers' node timed out, so the text and the ledger could not be checked.
That node did not serve its metrics either. Our guess, which we did not confirm, is that the watchers held every connection that it allows.

## A site that wakes after ten seconds

`bench site-failure --fault pause --duration 12s` gave the other two sites a p99 of 252 and 261 ms on two machines, and a longest gap of 374 and 402 ms. 0.1 had 6.4 and 5.4, and 173. The target for the p99 is 10.
Two more pairs, with `e22ed9b`, gave 272 and 167 against 7.8 and 13.
The delay comes when the site wakes, and not while it is away. It was also there after a pause of 20 s, but not after one of 8 s, which ends before the others drop the site from their view at 10 s.
A kill and a silent cut of 12 s did not show it. It was [traced and mended](rebuild.md#speed) afterwards.

## `make performance`

We ran its steps on 8-core machines, with `834a5a7` as the baseline. Ageing takes 3.5 minutes for each build and run, a round 7, the other systems and our engine 6, and the sustained runs must take 10.
That adds up to about 37 minutes with `RUNS=1`, and 90 with the usual three. Every step has run to its end on the new engine, some on a document aged by only 100,000 edits, and etcd's on another machine. (On the 8-core ones etcd did not start, probably because we had copied its program to the path of its data folder.) One whole run in one place was not made, so **the tables in [performance.md](../../docs/performance.md) are still those of 0.1**.
Those single runs also suggest that two things have become worse. 16 MiB pastes added 268 and 224 ms to Peak's p99 on two machines, where 0.1's added 121 and 147. After 3,600,000 edits the live heap was 62 MB, for 53.

`bench catch-up` had printed `snapshot_mb=0`, because only the sender counted a snapshot, and a snapshot no longer holds its chunks. Since `c157319` the site that returns counts both.
