# Firm's tail on one machine, and Day

Status: both targets are missed. One gain came of it: [quicker redlines](../decisions/quicker-redlines.md).

**The question.** With [several workers](../decisions/as-few-threads.md), does one node a site carry 25,000 edits/s within 25 ms, and 50,000 at all? If not, what makes the tail?

**Method.** `bench firm --secure --nodes 1 --scale 0.1`, with three nodes and the load on one virtual machine of 32 cores that ran nothing else. Times are ms above the floor, at the worst site. Every check passed.
Preparing takes 40 s, so a trial build changed its settings between windows of 8 s in one run. Such windows are short and noisy, and later ones are slower whatever the setting.

## The build as it is

| offered | acknowledged | p50 | p99 | cores a node | the load's lateness, p99 |
| --- | --- | --- | --- | --- | --- |
| 25,000, three runs of 15 s | all | 23, 30, 30 | 85, 207, 218 | 6.4 | 14, 41, 63 |
| 25,000, seven windows | all | 17 to 41 | 55, 71, 86, 114, 117, 208, 235 | 6.0 to 6.9 | 8 to 100 |
| 50,000, one run of 8 s | 44,000 | 4,800 | 5,500 | 7.6 | 5,300 |

**At 25,000 the machine is nearly full:** the nodes and the load take 24 or 25 of its cores, and its host made it wait 10 to 56 core-seconds in each run of 70 s. A node spends 256 µs an edit, and the limit [was reasoned](where-the-time-goes.md#the-limit) to be 50.
So 50,000 cannot fit, and the typical edit already uses most of the 25 ms. It waits 1 to 3 ms for its step, and 13 to 31 above the floor for votes, which include the voter's steps and the load's own proxies. A sync takes 1 to 3 ms.

The slowest 1% also wait mostly for votes. A node collects about once a second, with 700 MB live, and marks for 50 to 150 ms. It allocates about 12 KB an edit.
Steps of over 3 ms are nearly all in applying: 50 to 100 a second, of 6 ms in the mean. Checkpoints make only 1 to 5 a second. In a profile on crowded cores, merging was 12 to 14% of a node, the whole loop 44%, watchers 11 to 14% and clients' requests 14%. No single function is large.

## What was tried

| setting | p50 | p99 | the load's lateness | cores |
| --- | --- | --- | --- | --- |
| as it is, in the same run | 17, 25, 41 | 55, 86, 235 | 9, 13, 100 | 6.1-6.9 |
| 2 GB of room for garbage, not 512 MB | 25, 24, 29 | 900, 444, 429 | 315, 224, 217 | 6.4-6.9 |
| that, and a worker joins after 4 ms, not 1 | 28, 32 | 68, 82 | 7, 8 | 6.3-6.4 |
| that room, and two workers at most | 53, 66 | 183, 297 | 5, 92 | 5.6-6.0 |
| that room, and `GOMAXPROCS=8`, so four workers | 16, 25 | 117, 162 | 26, 6 | 5.9-6.1 |
| that room, and merges timed without the thread's clock | 23, 30 | 255, 203 | 72, 77 | 6.2-6.6 |

Nothing here was kept. Two workers are too few. Joining after 4 ms adds 1 to 2 ms to each step's wait and saves little CPU; its two good tails came in windows without a stall of the load, so 1 ms stays.

## Wrong guesses

- **That rarer collections would remove the tail.** With more room a node collected once or twice in a window, and not 7 to 10 times, but the load itself then stalled for hundreds of milliseconds.
- **That those stalls were the load's own collections.** It collected once in each of three windows that were at most 13 ms late. With its collector off, eight of ten windows were 290 to 1,800 ms late, and the host kept the machine waiting for 360 core-seconds, against 66.

Both trials made a process touch gigabytes that the virtual machine had never used. **That is our best guess for the stalls, and it is not shown.** If it is right, more room may still help once it has been touched.

`heap.percent` gives a busy node 512 MB even when its rate has earned it more, which looks like a slip: above about 6,500 entries a second the room stops growing. We left it, since the larger room was not shown to be better. Try it again on separate machines, in runs of minutes.

In profiles of twelve machines at 50,000 edits/s, the history's index took 35 CPU-seconds of 504, against 16 of 391 for c50ab937. Of those, 15 restore [cold versions](../decisions/shelved-versions.md), which took it 2 at most before. Assists of the collector took 21. Neither has been changed.

## Day

`bench day --duration 20s --longest-wait 10s --period 15s`, once before the quicker redlines and once after, on two such machines.

| | before | after | target |
| --- | --- | --- | --- |
| cores of the busiest node | 2.8 | 2.7 | 1.5 |
| merges, p50; p99 | 10.7; 21 | 10.2; 19 | p99 of 10 |
| `if_unchanged`, p99 | 121 | 117 | 100 |
| search; read; reserve, p99 | 8; 5; 19 | 7; 5; 17 | |
| the slowest naming | 1,544 | 1,511 | |
| the slowest redline | 1,142 | 695 | |

On crowded cores, at 700 edits/s, the loop was 25% of a node, searching and finding quotations 14%, watchers 11%, the collector 8% and the history's index 7%.
One naming there took 1.6 s: 160 ms to find the name free, 130 to record the attempt, **1,060 to write the copy as one large edit,** and 210 to record that.

Day at its full rate on twelve cores that other programs were also using fell behind and did not recover. Searches took 20 s, the load ran out of descriptors, and 5,458 edits were never answered. That was one run, and was not traced.
