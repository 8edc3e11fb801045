# Peak's tail and its CPU

Status: stands.

**Both targets are still missed:** 5 ms above the floor at p99, and 1.3 times the relay's CPU.

## The problem

Execution traces of the middle node at Peak, with TLS, showed 25 collections in 10 s, which marked for 5% of the time. Some were the profiler's own doing. Each job of the history's index set off three or four in a row.
An acknowledgement needs two nodes, so that alone can decide its p99. The traces are from eight cores of a crowded host, where everything took up to twice as long as usual.

## What we kept

| change | its own gain | its cost |
| --- | --- | --- |
| A node gets 80 KB of room for garbage for each entry a second, up to an eighth of its limit | 1 collection in 10 s where there were 25, marking for 0.2 to 0.4% of the time | resident memory at Peak, on a young document: about 300 MB where it was 125 |
| The index reuses its slices, and keeps no edit that it only passes | three replicas allocate 34.8 kB an edit, where they did 39.7 | |
| [A direct WAL](direct-wal.md) | see there | |

All three together, on a separate machine, alternately (`bench peak --secure --age 200000 --age-tail 5s --duration 20s`), in ms above the floor:

| | ack p50 | ack p99 | busiest node's cores |
| --- | --- | --- | --- |
| 6b8695f8 | 3.8, 3.4, 2.9 | 13.3, 12.7, 11.9 | 1.56, 1.51, 1.33 |
| 9ccd5e53 | 2.9, 2.9, 2.9 | 11.5, 10.8, 12.0 | 1.28, 1.29, 1.32 |

We had expected more of the collector. On a new document, a slightly later build has a p99 of 6.7 to 7.0, on 0.9 cores.

**Not explained: why an aged run is so much worse.** The load itself is 3 ms late at p99 after ageing, and 1 ms without. We logged every edit of one such run on the crowded host.
Only 40 of 36,000 waited for a handshake, and the load collected once. It was late before an edit had its connection.
The 9,000 connections of the ageing close between 5 and 10 s after it, and the index may still be behind, so a tail of 5 s measures some of the recovery from a flood. The default of two minutes was not run.

## What did not help

| option | result |
| --- | --- |
| Give an image to the disk in pieces of 64 to 256 KB, with pauses | One trace had syncs of 20 to 125 ms beside an image. But with a commit every 2 ms beside 25 MB, p99 was 2.2 to 2.6 ms as it is, 2.0 to 2.8 in pieces, and 2.2 to 2.8 with no image. The image took two to six times as long. We blame the host's other users for that trace. |
| Huge pages for the heap, at the middle node only | It took 1.08 times an outer node's CPU, against 1.06 and 1.12. |
| `GOMAXPROCS` of 4 there, or 32, in the place of 8 | 1.03 and 1.14 times. Idle processors cost a little, but a node needs them for its jobs. |
| Grow open segments threefold, and size the index's lists beforehand | 4% less garbage, for more memory held. Not kept. |
| Delete `express` | At 1,000 edits/s, edits' HTTP was 9.8 to 10.8% of a node's samples with it, and about 15.5% without, in three runs each. [It stays](../measurements/speed-hacks.md). |

## How far from the roofline

| for each edit, at the middle node | before | now | least needed |
| --- | --- | --- | --- |
| garbage, kB | 17 | 15 | 1 |
| system calls | 14 to 15 | 15 | 6 |
| goroutines woken | 6.5 to 7.5 | 7.5 | 1.3 |

The profile is flat. The loop is 25%, of which merging is 6; Go's scheduler 15; watchers 12; the WAL and the store 12; edits' HTTP 10; the links 9; the index 5. No source of garbage is over 5%.
Switching and waking threads in the kernel is 17%, spread over those. A vote passes through seven turns of five goroutines, and [removing one such handoff](speed-peak.md#what-did-not-help) changed nothing.
To remove them all, one thread would have to read, step, and write to links, clients and watchers without blocking. We did not build that, and expect a fifth of the CPU from it, where the target needs about a third.

Two small causes of the tail are known and left. The loop forgets a block of 4,096 IDs in one turn, which is about 0.2% of its time. And the disk's own p99 for one commit was over 2 ms here.
