# The tail on separate machines, a bare relay, and Firm after the rebuild

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**The problem.** With TLS on separate machines, 0.1's p99 at Peak was 8 to 12 ms above the floor, and an edit was seen elsewhere in 40 to 100. On one machine those were 3.7 and 20.
We did not know how much of that was ours. Firm was to take half of 0.1's CPU, and each of sixteen nodes was to do 80% of what one does alone.

**In short.** On quiet machines Peak's p99 is now about 6 ms, where 0.1's is 4 to 5.5, so **the target of 5 is missed**; an edit is seen in 22, which meets its target. On crowded machines both builds take 23 to 30 ms, and a bare relay 17 to 19.
**We did not close that gap.** Firm takes the same CPU as with 0.1, and our runs at sixteen nodes a site failed for both builds.

**How we measured.** Each node had a virtual machine of 4 cores, behind round trips of 80, 160 and 240 ms. Traffic went through tunnels on those same cores, in packets of up to 60,000 bytes.
The hosts had other tenants, and the machines differed in speed. So compare only the rows of one table, whose builds took turns on the same machines.
Times are ms above the floor at the worst site, and cores are the busiest node's unless a table says otherwise. Every run began with an empty cluster, so no document was aged.

## Peak against a bare relay

`perf/relay` syncs a record, forwards it over TLS, and answers when one other site has synced it. It has no text, order, pool or HTTP, and its load has one connection to each site.
Peak ran for 20 s with security on, from one load machine with no delay to any site (`quillmesh bench peak --site ... --duration 20s`). Every run passed its checks. The relay's first run was lost, because its load started late.

| first series, in the order of the runs | ack p50 | ack p99 | seen p99 | cores |
| --- | --- | --- | --- | --- |
| 834a5a7 | 1.6, 1.6, 1.4 | 5.5, 4.4, 4.2 | 22.4, 21.8, 21.2 | 0.54, 0.53, 0.51 |
| 564a74f | 2.0, 1.8, 2.3 | 5.7, 6.2, 6.2 | 22.2, 22.2, 22.3 | 0.60, 0.58, 0.68 |
| 564a74f with 3 watchers for 150 | 1.5 | 4.5 | 14.3 | 0.55 |
| the relay, with the system's congestion control | 0.9, 0.8 | 161, 369 | 182, 324 | |

Half an hour later the same machines were crowded. Kestrel Bay's lost about a fifth of its cores' time to its host, and its syncs took 3.1 ms on average, with one in seven over 5 ms. Only this series has the corrected relay.

| second series, in the order of the runs | ack p50 | ack p99 | seen p99 | cores |
| --- | --- | --- | --- | --- |
| the relay, with Reno | 5.2, 6.1, 5.5 | 17.1, 18.6, 17.5 | 14.5, 15.8, 15.0 | |
| 834a5a7 | 9.5, 8.0, 10.1 | 29.3, 23.4, 29.0 | 35.9, 31.6, 36.7 | 0.73, 0.73, 0.73 |
| 0f809cb | 10.5, 8.5, 10.4 | 26.7, 25.6, 30.1 | 34.0, 34.8, 38.5 | 0.79, 0.72, 0.75 |

So on crowded machines **about two thirds of the p99 is the machines' own**. Our share is 7 to 13 ms there, and about 1 ms at the median on quiet ones.
We think that it grows because an edit wakes more threads than a relayed record does, and each waking may wait for the host. We did not trace that, and we have no p99 for the corrected relay on quiet machines.

**The relay's first tail was far worse than ours.** These kernels use BBR, which lets only four packets fly for a moment every ten seconds. Our links [left it long ago](../decisions/links-congestion.md), and we forgot that when we wrote the relay. It now uses Reno, as they do.

**0.1's 40 to 100 ms did not come back, even with 0.1.** Those runs had a load machine at each site, which timed the other sites' watchers across the long links. A client's connection keeps the system's congestion control,
so we think that they measured BBR on the watcher's own connection. We did not repeat that arrangement. If it is so, a client that watches from a far site does see such pauses, and an operator can cure them by choosing another default for the machine.
Their p99 of 8 to 12 was on an aged document, and on a machine that lost up to a quarter of its time to its host.

### Where the gap is

We read the nodes' metrics, and an execution trace of 4 s.

- **A sync takes 0.8 ms at one machine and 1.6 at another,** on average. The relay pays that too.
- **Our own work is small at the median.** A turn of the loop takes 0.06 to 0.1 ms on average, and one in a hundred takes over 1 ms at the slower machine. An acknowledgement takes four turns.
- **A collection comes every 0.5 to 1 s, and marks for 4 to 8 ms.** That is close to 1% of the time, so we suspected it.
- **Most of "seen" is chosen.** [The beat](../decisions/speed-beat.md) and [the 10 ms between a watcher's batches](../decisions/speed-fan-out.md) save CPU. With 3 watchers that pause is 2 ms, and the edit is seen 8 ms sooner.

We then tried to remove each suspect at 564a74f, three times in turn. The machines grew worse throughout, and in the third round even the relay's median was 12 ms.

| ack p99 (p50) | first round | second | third |
| --- | --- | --- | --- |
| `GOGC=1000`, for rare collections | 7.5 (3.1) | 9.9 (4.1) | 48 (18) |
| 30 s of warming up, so that the WAL reuses its files | 6.1 (2.3) | 8.3 (3.3) | 41 (11) |
| 3 watchers | 6.7 (2.8) | 13.5 (2.6) | 39 (13) |
| unchanged | 6.5 (2.7) | 52 (19) | 40 (15) |
| the relay's p50 | 1.3 | 1.9 | 12.4 |

**None of them closed the gap, so we changed nothing in the node.** The collector was a wrong guess, as far as these runs can tell. The machines changed more between runs than any setting did, so a small gain could have been hidden.

## Peak while a site or a node fails

These ran on three other machines, whose load machine was itself 2 to 8 ms late at p99 at its worst site. That is in the figures. Every run passed its checks.

| fault | whose edits | 834a5a7: p99 | 564a74f: p99 |
| --- | --- | --- | --- |
| Kestrel Bay is killed for 13 s and returns (`bench site-failure`) | the other sites', above their new floor | 11.8, 15.8, 17.6 | 13.6, 21.3, 14.9 |
| | their longest gap | 174, 174, 169 | 170, 162, 166 |
| the document's node at Northmoor is killed | the other sites' | 8.4, 10.3, 7.5 | 7.7, 7.7, 7.9 |
| | Northmoor's | 75, 15, 13 | 16, 8.9, 16 |
| the document's node at Kestrel Bay is killed | all, above the *usual* floor | 255, 216, 184 | 223, 206, 225 |

For a node's failure each machine ran two nodes, and the kill came in the middle of 20 s of Peak. A neighbour takes over after about 5 s, and that site's watchers see nothing until then (p99 4.6 to 5.8 s in both builds).
Without Kestrel Bay, Varnholm's floor is 160 ms higher, so the last row is mostly distance.

**The target of 10 ms is missed through a site's failure, by both builds,** and is met for the other sites when a far node fails. The load's lateness was 4.7 to 8.2 ms in the runs that missed, so we cannot say how much of the miss is the node's.

## Firm at one node a site

`bench firm --scale 0.0625 --rates ...` is a sixteenth of Firm. Security was off, each window was 10 s, and every run passed its checks. Cores are the sum of the three nodes.

| edits/s | 834a5a7: cores | p50 | p99 | 564a74f: cores | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 6,250 | 3.3, 3.5, 3.8 | 5.9, 8.7, 7.0 | 22, 45, 30 | 3.4, 3.3, 3.6 | 7.7, 7.5, 7.9 | 40, 38, 33 |
| 6,250, again | 3.2, 3.5, 3.9 | 5.7, 8.9, 7.1 | 37, 84, 25 | 3.3, 3.5, 3.4 | 6.9, 8.6, 6.4 | 29, 89, 79 |
| 8,000 | 3.7, 4.0, 4.3 | 7.1, 8.6, 7.8 | 137, 84, 80 | 4.1, 4.3, 3.9 | 12, 14, 9.2 | 65, 81, 50 |
| 10,000 | 4.6, 4.7, 4.8 | 12, 14, 9.1 | 96, 372, 92 | 4.4, 4.6, 4.6 | 15, 17, 16 | 70, 139, 63 |
| 12,000 | 5.0, 5.1, 5.3 | 12, 23, 17 | 84, 221, 201 | 4.5, 5.1, 5.0 | 21, 33, 27 | 118, 249, 175 |
| 14,000 | 4.8, 5.1, 5.2 | 13, 19, 15 | 132, 169, 166 | 5.0, 5.3, 5.1 | 36, 51, 37 | 342, 333, 222 |

**Half the CPU is missed: it is the same CPU.** Neither build kept p99 within 25 ms on these machines at any of these rates, but for two windows of 0.1's. From 10,000 edits/s the new build's median is the longer one.
In a profile near 12,000 edits/s, [the loop](../decisions/node-loop.md) took 45% of a node, which is three quarters of its one core; merging was 15% of the node, watchers' feeds 14%, and edits' HTTP 13%. 0.1's profile has nearly the same shares.
The prototype's saving came from a fixed tick, which we refused for the sake of the wait. [Steps in parallel](../decisions/node-loop-parallel.md) were tried against the one core, and removed.
Writing the 6,250 documents also took longer: 15 to 20 s against 5 to 10, in the first pair.

## Firm at sixteen nodes a site

**This attempt did not give the figure, and the 80% is not shown.** The last good one is still 0.1's [62 to 69%](../decisions/scale-tail.md).

We ran the whole of Firm on 48 machines, with six load machines of 8 cores where the earlier runs had twelve. That was a mistake, and is the likely cause, though we did not prove it. The two that reported had run out of descriptors, and the one whose table we read was 0.6 to 1.3 s late at p99.
One lost a fifth of its cores' time to its host, and the worst of the nodes' machines lost a fifth to a third. Both builds fell behind at the first rate, 100,000 edits/s, and stayed behind.

| one run each, offered 100,000 edits/s | acknowledged a second | cores of the mean node, in a 3 s profile | resident MB, median and most |
| --- | --- | --- | --- |
| 834a5a7 | 70,700 | 1.08 | 1,020 and 1,110 |
| 45d80c7, which had parallel steps | 75,200 | 1.14 | 850 and 970 |

A second run of 45d80c7 began the same way, and we stopped it. Our time limit ended most load machines while they were still checking: two of six finished for 45d80c7 and passed, and none did for 0.1.
So these runs say only that the two builds cost about the same there too. In both, the replicas took 29% of a node, watchers' feeds 16 to 18%, and edits' HTTP 11%.
Writing the 100,000 documents took 15 to 25 s, against 0.1's 5 to 15; we did not trace that. The next attempt needs twelve load machines, `--connections`, and a first rate that is lower.

## What limits one document

**Measured.** One document lives on one node at each site, and all of its edits pass through that node's loop, which has one core. Every site applies every edit, so more nodes or sites add nothing.
On one large machine, clients that batch reach 50,000 edits/s on about 2.7 cores a node, with a p99 of 23 to 93 ms in [three runs](speed-hacks.md). The document shares the loop with the node's other shards,
and on these 4-core machines a loop with many documents was three quarters full near 12,000 edits/s.

**Reasoned.** The next limit is watchers, since each one that watches the whole text is sent every edit: 260 kB/s at Peak, and so 6.5 MB/s at Hot. Watches of a range avoid that.

## What would break first

Nothing above 16 nodes a site has been run. The rebuild did not change what follows: there are still 64 shards, a link between every two nodes, and a pool report to every node.

**Measured, with 0.1 at 16 a site** ([scale.md](../decisions/scale.md), [scale-tail.md](../decisions/scale-tail.md)). A node carries about 6,250 edits/s within 25 ms, and the hottest document alone 26,000 on such a machine. That document has a tenth of Firm's edits.
An idle link takes 22 packets a second within a site, and 9 to a node of another site that shares no shard. We did not measure those again.

**Reasoned, at 100 a site: the hottest document, and then the 64 shards.** Firm's traffic stops near 250,000 edits/s, which 40 nodes carry. Even traffic stops at 64 nodes and about 400,000, and the other 36 nodes only forward.
Each node's 299 links take about 4,000 packets a second when idle. When tokens are short, a node that hosts a shard sends reports to all of them every 40 ms, which is 7,500 more.

**Reasoned, at 1,000 a site: the full mesh.** Each node has 2,999 links and sends about 40,000 packets a second when idle. That is over half of what a whole machine passed at full Firm load, and would make probes late, so that healthy nodes would be taken for dead.
Reports would add 75,000 a second at each shard's host. Probes would have to go only to nodes that share a shard, and reports through one node a site. More than 64 shards would also need a wider `placement.Set`.
