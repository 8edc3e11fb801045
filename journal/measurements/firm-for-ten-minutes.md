# Firm on twelve machines: ten minutes, and two faults

**The questions.** A machine of 32 cores cannot carry 50,000 edits/s through twelve nodes, nor lose one machine's power.

1. Do rate, tail and memory stay flat for ten minutes at 50,000 edits/s? All earlier runs were under a minute a rate.
2. How much of the wait for votes is the machines' own network? A bare echo between the same machines, during the load, gives the least that any build could show there.
3. When one machine loses its power and another freezes, does any edit or watcher wait over a second?
4. Do watches that go back end the harm that leaving a slow node did?

**The smallest cluster** is the target's 3 × 4 nodes of 8 cores, and three load machines a site, since two ran out of descriptors.

## The first run: it did not last

The build had the first round of speed work, and watches that go back. One run, with the method of [the earlier tables](where-the-time-goes.md#method).
The hosts were crowded: they took up to 4.1 of a node's 8 cores, and up to 5.5 of a load machine's. So the times say little, but the way in which it failed was the product's.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousands acknowledged a second, at least | 44 | 48 | 41 | 42 | 46 | 50 | 27 | 28 | 17 | 34 |

These are sums of the progress lines, which a stalled load machine leaves out. Over the whole run, the four load machines that reported had about 63 to 87% of their edits acknowledged. In minutes 8 and 9 one node lost its power, and another was frozen for 12 s.

1. **Nothing was flat.** The median node went from 4.0 cores to 5.3 as the texts aged. By then 9.5% of all CPU wrote images, mostly decoding shelved versions, and 5% indexed history. The documents' share of memory was 13% used.
2. **Placing by load fed on itself.** With every node at 60 to 90% of its cores, the sites moved about 50 shards in four and a half minutes. Each move cost a snapshot, a view change, cold texts and relayed watchers, and so made another node late. One slow node was handed five shards back, and lost them 36 s later. Shards still moved five minutes after the load had ended.
3. **The machines alone miss the aim of 25 ms.** In the first two minutes, a bare echo between two nodes was 5 to 10 ms above the floor at the median, and 24 at the slowest node. Its slowest 1% were 26 to 119 ms late, and 1,348 for one pair. An edit's wait for votes holds that whole round trip.
4. **The load harmed itself.** Each of its 3,300 watches asked its own questions of a late node, over HTTP/1.1, so each took a handshake and a descriptor. Handshakes were 6% of the nodes' CPU, and the load ran out of descriptors. Our clients ask over HTTP/2, and now the load does too.

Four load machines passed every check. The other five were still reading the ledger of some 20 million charges after six minutes, and we gave the machines back. We lost the nodes' last logs, which were over the size that could be fetched.
The waits during the two faults could not be told from the rest.

## The second run

**The question.** Moves for load now come in rounds that grow rarer, and a busy text stays whole. Both were shown only in the simulator and on a few cores. Does the same load now last, on the same twelve machines, and what do the two faults cost once the rest is steady?
The load runs in six windows of two minutes, and the faults come in the sixth.
A busy node now syncs without a pause, so the same machines then all lose their power once more, under a new load.

**The rate now lasts, and the tail is still far from its aim.** One run of 3d3b1ba05, with security on. The hosts took up to 4.5 of one node's 8 cores in the first two minutes, and 1.4 to 3.1 of another's throughout.
Eight load machines passed every check, through both faults. The ninth was still reading the ledger after nine minutes, and we stopped it.

| minutes | 1-2 | 3-4 | 5-6 | 7-8 | 9-10 | 11-12, with the faults |
| --- | --- | --- | --- | --- | --- | --- |
| thousands acknowledged a second | 48.4 | 49.9 | 50.0 | 49.4 | 49.9 | 47.3 |
| typical wait, ms, over the load machines | 21-57 | 25-46 | 24-48 | 36-60 | 46-66 | 101-170 |
| slowest 1%, ms | never | 200-905 | 190-3,224 | 327-1,480 | 286-592 | 1,611 to never |
| watchers' slowest 1%, ms | 1,364-6,261 | 430-643 | 445-1,299 | 492-13,501 | 473-673 | 3,046-7,655 |
| edits that the load gave up unsent, at eight machines | 97,533 | 1,259 | 9,696 | 1,559 | 8 | 110,506 |
| the median node: cores | 3.5 | 3.6 | 3.8 | 3.9 | 4.2 | 4.7 |

No edit was refused. An edit is given up when its load machine, which may have 20,000 descriptors, has no connection for it.

**Where the time went, in minutes 3 to 10.** The limit is about 3 ms: one sync at each of two sites. A bare echo between the same machines was 2 to 10 ms above the floor at the median, and 16 to 80 at its slowest 1%.

| ms, over the twelve nodes | typical edit | slowest 1% |
| --- | --- | --- |
| waiting for the node's loop | 1-9 | 1-74 |
| its step | 0.2-2 | 0.2-16 |
| waiting for its document | 0-1 | 0-124 |
| waiting for votes, above the floor | 23-76 | 121-321 |
| waiting for merges | 1-5 | 4-263 |
| waking its request | 1-4 | 4-55 |

A node computed for 52 to 77% of its cores' time, a third of that in the kernel. It sent 10 MB/s, and wrote 45 to 82 MB/s. A sync was under way for two thirds of the time, and took 1 to 7 ms.
So the nodes mostly waited for each other's votes. A vote waits for the other node's loop and sync, and the longest waits were at and beside the node that lost a third of its cores.
The watchers' writes were 16% of one node's CPU, and compactions 15%.

- **Moves.** 19 shards moved in ten minutes, 9 of them in the first 20 s, where 50 had moved in four and a half. The worst figure for watchers came as the 3 MB contract's shard moved.
- **It is still not flat.** A node's CPU rose by a fifth, the typical wait doubled, and resident memory went from 1.9 to about 3 GB, of a budget of 17. We did not find whether those level off.
- **The faults cost far more than the second that we aim at.** The neighbours of the lost machine took its shards within 3 s and acknowledged on them within 8, and one shard took 19 s. They then copied histories for 40 s, and the site's clients waited for seconds meanwhile. After the freeze that took 70 s.
  A fault of the load adds to these waits: see below.
- **Reads of the ledger were broken off 14 times,** and had to begin again: five times as a host did not answer, while shards were being handed back, and nine as the load stopped reading. We did not trace the five, which a kept copy should prevent. With 36 million charges that is minutes, and shards went on moving after the load had ended.

### Every machine loses its power

f26840b71, at 20,000 edits/s in 10,000 documents. All twelve were ready 1.1 to 3.7 s after their start. **No load machine found an acknowledged edit lost or doubled, or a text that differed.**

Eight of the nine nevertheless exited 1, because the ledger's sum grew while they read it: the ninth was still sending. That one checked last, and found the three ledgers and the pool equal.
It was late by the load's own fault. During the outage one node's sender had taken all the connections, and the queues of the others were then served by the few that they had, at 40 edits a second.
A queue now takes connections as they come free, and the machines wait for each other before they read the ledger. We did not repeat the run.

## The third run

**The questions.** In the second run a lost machine cost its site seconds, for 40 to 70 s. The causes are [mended](../decisions/warming-in-turns.md) at 6,000 edits/s on one machine, which cannot carry more.

1. What do a power cut and a freeze cost now, at 50,000 edits/s? The aim is that no edit or watcher waits over 1 s, and that nothing is refused elsewhere.
2. Do the [early handoffs for slow disks](../decisions/slow-disks.md) cause needless moves?
3. Is nothing lost when every machine loses its power at once? The pause between syncs has changed, and the last such run ended in the load's own failure.

**The smallest cluster** is the same as before: the load needs the twelve nodes, and its descriptors need nine load machines.

**The aim is missed by far, and nothing was lost.** One run of 9bc88e70, with security on, for 570 s and 28.5 million edits. All nine load machines passed every check.

    quillmesh-lab bench node-failure --scale 1 --rate 50000 --duration 280s --from SITE --parts 3 --part N --meet NAME --own-ledger

This load gives up no edit, where the second run's gave up those that had no connection within a second. So the two runs' waits cannot be compared, and these include the queue in the load.
At 294 s, the host of the 3 MB contract at Varnholm was cut off and lost its power and its seal. It started again 41 s later. At 454 s a node of Kestrel Bay, with 18 shards, was frozen for 12 s.

### Before the faults

| seconds | 5-145 | 149-194 | 195-224 | 225-269 | 270-292 | 380-452, between the faults |
| --- | --- | --- | --- | --- | --- | --- |
| most cores that a host took from a node, of 8 | 3.5, from 110 s | 3.5 | 2.2 | 3.6 | 1.5 | 0.6 |
| seconds in which some edit waited over 1 s | not kept | 36 of 46 | 0 of 30 | 41 of 45 | 5 of 23 | 15 of 73 |
| the slowest edit, ms | 11,745 | 10,554 | 986 | 10,186 | 1,942 | 1,635 |

Over the first 145 s the load machines had 49,800 edits/s acknowledged, with a typical wait of 23 to 32 ms above the floor. Their slowest 1% took 291 to 4,648.
For the first 110 s no host took more than 0.2 cores from a node, and the slowest 1% of a sampled second mostly took 50 to 200 ms. A node used 2.8 to 4.3 cores, and about one more went to the tunnels.

Twice a host starved a node, which faltered. Its neighbours then took 11 and 10 shards from it, and gave about half back within a minute. **So the cluster was not steady, and even its quiet stretches miss the aim.**

### The two faults

The longest wait, in ms, of the edits that were due in each second after the fault. Edits include the floor, and watchers are above the one-way delay. The seconds may be out by two.

| second | power cut: edits at its site | elsewhere | watchers | freeze: edits at its site | elsewhere | watchers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 2,958 | 572 | 3,344 | 490 | 504 | 2,716 |
| 1 | 2,871 | 611 | 3,098 | 2,564 | 1,546 | 3,331 |
| 2 | 836 | 737 | 2,098 | 2,883 | 4,040 | 4,026 |
| 3 | 1,068 | 512 | 1,098 | 3,418 | 3,427 | 3,512 |
| 4 | 1,230 | 752 | 964 | 3,162 | 4,848 | 6,009 |
| 5 | 1,640 | 620 | 1,394 | 3,425 | 6,478 | 6,508 |
| 6 | 2,470 | 564 | 2,158 | 4,423 | 7,547 | 9,386 |
| 7 | 7,060 | 868 | 6,326 | 3,464 | 2,909 | 10,588 |
| 8-12 | 18,377 | 10,660 | 14,766 | 20,123 | 27,018 | 26,844 |
| 13-19 | 15,183 | 8,080 | 14,991 | 11,162 | 38,136 | 37,913 |
| 20-29 | 18,109 | 4,977 | 17,146 | 26,824 | 36,666 | 32,637 |
| 30-40 | 12,993 | 1,994 | 9,230 | 26,526 | 22,055 | 21,212 |
| 41-49 | 11,780 | 4,685 | 8,955 | 16,970 | 2,890 | 16,232 |
| 50-59 | 10,468 | 7,374 | 9,757 | 9,677 | 3,858 | 9,594 |
| 60-69 | 5,232 | 7,317 | 5,723 | 2,797 | 2,443 | 3,916 |
| 70-79 | 3,384 | 997 | 3,436 | 1,858 | 1,923 | 2,616 |
| 80-89 | 2,527 | 875 | 2,112 | 1,762 | 1,261 | 3,459 |

| | power cut | freeze |
| --- | --- | --- |
| the neighbours hosted its shards after | 4 to 5 s | 4 to 5 s |
| they had all the history after | 82 s | 73 s |
| the fewest edits acknowledged within a second or two, of a sampled second's 50,000 | 37,700 | 36,600 |
| cores that the hosts took meanwhile | up to 1.2 of a neighbour | up to 1.6 of a node at Northmoor, and 0.1 of a neighbour |

- **The worst waits began 7 to 8 s after each fault,** when the shards already had new hosts, and lasted for about a minute.
- **Other sites suffered too.** The slowest edit of the run, 38 s, was Northmoor's, where no fault was made. One node there answered `overloaded` 16,000 times in 15 s after the freeze. Its host was taking 1.2 cores as that began.
  Every such edit was sent again and acknowledged, so none was refused for good.
- **The neighbours ran out of cores.** They had 1.6 to 2.6 idle before, and about 1 after. Resident memory went from about 3 GB to between 7 and 9.5.
- **Their commits slowed** from 2 or 3 ms to between 50 and 1,160, as means over 5 s. The kernel showed almost no waiting for the disk. We did not find what a commit waited for.
- **One part of the copying does not yield.** We took profiles of 3 s at two neighbours. Seven seconds after the freeze, loads of texts were 10 and 13% of their CPU.
  After 22 s, `Puller.checkDisk` was 15 and 22%, and handshakes 6%. It opens an iterator for each chunk to ask whether it is here, as a quick job, and `Yield` paces only the requests that follow. That is a lead, and no proof of the cause.

So the mends that held at 6,000 edits/s are not enough at 50,000, on nodes that start with two cores to spare.

For 237,000 edits no watcher named the edit, since it was sent a catch-up in their place. The texts and the ledger vouch for those. The checks took five and a half minutes, and each load machine's read of the ledger was broken off once, as it stopped reading.

### Slow disks

**We saw no move that a slow disk caused.** One neighbour said for 11 s that its disk was slow, 42 s after the cut, and gave up no shard meanwhile.
The two bursts before the faults were takeovers: their histories were copied afterwards, which a handoff does first. Five other moves before the cut, of one shard each, look like moves for load.

That is a weak answer. An early drain writes no line in the log, and neither does a copy that is begun and dropped. Two neighbours' commits averaged over 0.4 s for a while, so such copies may have added to their work.

### Every machine loses its power, again

A new cluster on the same machines, at 20,000 edits/s in 10,000 documents, for 85 s and 1.7 million edits. All twelve nodes lost their unsynced writes and their seals at once, and were started about 3 s later.
**All nine load machines passed every check: no acknowledged edit was lost or doubled, and the texts and the ledgers agreed.**

Nine nodes helped to acknowledge edits within 3.1 s of their start, and the last within 6.2. Its host was taking 2.4 of its cores.
The slowest edit took 29 s, and we did not trace it. No edit that was due over 12 s after the loss waited more than 0.7 s.

We held the 21 machines for 21 minutes.
