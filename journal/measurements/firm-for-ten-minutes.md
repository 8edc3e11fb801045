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
