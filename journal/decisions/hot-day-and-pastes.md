# Hot's collapse, Day's wait and pastes, after the rebuild

Status: stands.

**The problem.** The rebuilt engine [collapsed at a rate that 0.1 carried](../measurements/hot-and-overload.md), Day missed its wait and its CPU, and a paste delayed others twice as long as in 0.1.
Times are ms above the floor at the worst site, and cores are the busiest node's. Each machine held the whole cluster and its load, and machines differed, so compare only within a table.
**Except in the last section, the builds are from before conflicts were kept.**

## Hot: merge jobs were too short

A job merged for 4 ms at most, and then handed the text back to the loop. Our reading is that on a full machine each handover waits for a core, so merging got less time just when it was behind, and refusals and retries did the rest.
A job may now take 32 ms, which changes nothing while the queue is short. And for 15 s after an image, the next must save four times as much replay. That alone [had not cured it](../measurements/hot-and-overload.md#what-limits-one-document); we did not try longer jobs alone.

| `bench hot --rate 20000 --duration 15s`, on three 8-core machines | ack p99 | cores |
| --- | --- | --- |
| before | 10,740; 14,246; 1,423 | 1.89; 1.94; 1.77 |
| 64be0e4 | **62; 110; 149** | 1.70; 1.61; 1.68 |
| 0.1, just after that | 30; 100; 82 | 1.49; 1.54; 1.51 |

None of those collapsed, but 0.1 is still a tenth cheaper. Later, on a slower spell of one machine, two runs had 3,237 and 164 against 0.1's 103 and 113, so it is nearer its ceiling than 0.1. The price is a longer replay, at a start in the middle of such a load.

## Day

**While a site fails.** An edit that named a reservation waited for each view change. It may now be speculative if its own site keeps that reservation (0785792): no other log can end it while that site is a member.
One that the site keeps for an absent member still waits, since it may go back with the view. The scenario `speculation-settles-a-hold` shows both. The model was not extended.
With `--fault kill`, p99 went from **111 to 42** (32 cores, one run each). Making a reservation still waits.

**With no failure, the collector was a wrong guess**, or at least not the whole cause. With `GOGC=2000` p99 was 19 to 26 at two sites, and worse at the third. The median was the sign: 6.5, where Peak's is 2.
The loop was busy 57% of the time, and an acknowledgement passes through it four times, behind other shards' timers and probes. Now replicas with input go first (5479c35).

| `bench day --duration 10s --longest-wait 5s`, 32 cores, two runs each of a prototype | ack p50 | ack p99 | cores |
| --- | --- | --- | --- |
| as it was | 6.6, 6.4 | 17.9, 18.9 | 2.80, 2.78 |
| without a busy node's gathering, which these runs did not reach anyway | 6.6, 6.4 | 24.9, 18.2 | 2.78, 2.74 |
| **input first** | 5.6, 5.4 | 16.4, 15.1 | 2.63, 2.62 |
| and a tick of 50 ms (not kept: it slows every timer) | 5.5, 5.2 | 14.2, 15.4 | 2.53, 2.46 |

The landed version gives timers half as long as the input took, so that a flood cannot make a site look slow. We did not measure it apart. **The targets of 10 ms and 2 cores are missed.**
Its first form dropped a replica's pending timer at each answer to a probe, and five scenarios noticed.

**Searches.** Their buffers are now reused, and freezing a text no longer copies its lists of pages. A search in `BenchmarkAgedContract` allocates 22 kB for 42, and a quotation 16 for 43.
Building an old version's filter from twice as far back made a quotation 0 to 12% cheaper, which is within the noise. Three quarters of a question is still visiting every leaf's filter.
One bit-sliced filter for each block should cut that, by our estimate a tenth of Day's CPU. It was not built.

## Pastes

A paste was read, decompressed and copied in the job that merged it, about 85 ms in which all the document's edits waited. Its payload arrives a round trip before its entry, so it is now unpacked meanwhile, if there is memory to spare (0ac5a27).

| `bench neighbours --only paste --duration 20s`, one 8-core machine | adds to p99 |
| --- | --- |
| before | 217, 138, 200, 181, 148 |
| now | **97, 129, 95** |
| 0.1 | 94, 47, 105, 56, 105 |

## A pause of 12 s

On one 8-core machine, `bench site-failure --fault pause --duration 12s` had a p99 of 6.4 and 7.5, against 0.1's 5.9 and 5.8. We changed nothing for it. The earlier 19 to 24 was on another machine.

## Conflicts then cost more than all this gained

Side by side at Peak, the build that [keeps conflicts](conflicts.md) spent three times as long merging, and 12% more CPU in all. On 32 cores, three runs in turn, before 52fc4bb made that cheaper:

| | 0.1 | 649489f |
| --- | --- | --- |
| Peak, p99 | 4.7, 4.4, 4.2 | 7.9, 8.7, 6.6 |
| Peak, cores | 0.84, 0.75, 0.71 | 0.88, 0.90, 0.87 |
| Hot at 25,000, acknowledged a second | all | **10,105; 10,493; 11,182** |

The second of those Hot runs failed its check, and we did not keep the reason.

On 8-core machines, 649489f acknowledged about 5,000 of 20,000 a second, and failed its check twice. The same changes of ours without conflicts acknowledged them all, with a p99 of 2,711 and 698 in a spell when 0.1's was 293.
At 52fc4bb, in one run each, 9,000 a second had a p99 of 13, 15,000 had 128, and 20,000 fell behind. At 9,000, half of the merging was finding and recording conflicts (`claimPatches`). **So Hot's ceiling is still below 0.1's.**
