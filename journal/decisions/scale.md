# From one node a site to sixteen

Status: stands.

**Question.** Does the Firm load hold on 48 machines, does each do 80% of what one does alone, and is the loss of one an ordinary event?
**In short:** it holds, to 150,000 edits/s, and every check that finished passed. The 25 ms are kept only to about 80,000, which is 62% a node. A death costs the other shards 3-5 ms.
[Later figures](scale-tail.md) replace these.

All runs were on separate virtual machines of 4 cores and 16 GB, with the standard links and no TLS. Their traffic passes through tunnels that use the same cores, and their speeds differ:
at one load, one node used 1.34 cores and its twin 0.98. At 16 nodes there were 18 load machines, each with a sixth of one site's documents. Half were too small, and at times sent 100-240 ms late.
Percentiles cannot be merged, so p99 is given for the median load machine, and for the worst of the large ones, in ms above the floor. Most figures are one window of 14-16 s.

## Throughput

`bench firm --rates`, with documents and clients in proportion to the nodes; c75de78, and 8ad2f66 for 16. Those 16 were measured after shards had moved and clients had reconnected to their owners.

| nodes a site | edits/s | a node | p50 | p99 | process: cores, median and most | resident MB, most |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | **8,000** | 8,000 | 7.9 | 23, 24 | 0.98, 1.34 | 1,020 |
| 1 | 10,000 | | 9.2 | 54, 55 | 1.13, 1.54 | 1,140 |
| 1 | 26,000 | | 59 | 187, 227 (and 1,013 once, at 12,000) | 1.87, 2.01 | 1,210 |
| 4 | **25,000**, twice | 6,250 (78%) | 7.5 | 19, 22; 23, 28 | 0.99, 1.24 | 1,010 |
| 4 | 30,000; 36,000 | | 8.3; 8.8 | 110, 148; 34, 41 | 1.06, 1.38 | 1,030 |
| 4 | 66,000 | | 16 | 107, 128 | 1.36, 1.80 | 1,090 |
| 16 | **80,000** | 5,000 (62%) | 8.4 | 22, 26 | 0.92, 1.07 | 690 |
| 16 | 100,000, three times | 6,250 | 9.3 | 24, 31; 28, 36; 28, 48 | 0.99, 1.23 | 830 |
| 16 | 100,000 on a new cluster, while shards move | | 9.6 | 52, 115 | 0.98, 1.34 | 1,000 |
| 16 | 150,000 | | 13 | 60, 70 | 1.16, 1.43 | 1,090 |
| 1, one document | 14,000; 17,000; 20,000 | | 8.8-10 | 18; 37; 25 (worst) | 1.06-1.33 | 800 |

**Measured from outside,** a machine is full when its process has used only a core or a little more. The busiest was at 96% with one node (8-10,000 edits/s) and 98% with four (25,000), with memory at 13% or less, page cache included.
With sixteen at 100,000 the median of all machines, load machines included, was 87% and 10%. Inside, the tunnels took 1.1 cores beside the node's 0.9.
A trace of the hottest node showed syncs stopping for about 10 ms exactly every 100 ms, which looks like a machine being throttled at its quota. The baseline of 8,000 was set by the slowest of its three machines, which flatters the ratios.

**The hottest document** has a tenth of the traffic. Alone it keeps the 25 ms to 14,000 edits/s, so it would be the limit at about 140,000. It is not what stops us at 80,000:
the other documents' p99 is near 25 ms too. What does is the cost of packets and syncs on every machine, and that the tail of 48 uneven machines is the tail of the slowest.

## What we changed

**Shards by load** (a7e2e48). By count, the hottest node has about 16% of the traffic against a mean of 6%; it used 1.4 cores against 0.8, and its load machine saw a p99 of 105 at 100,000.
Now a shard weighs one more for each 2,500 entries a second. The weights ride in the placement table, so all nodes make one plan, and rise in 6 s but fall in 5 minutes. Six shards moved at each site, and the hottest got a node to itself; that p99 was then 25-32.
The price: about 0.4 s for the edits that meet a move, and watchers stay on the old node until they reconnect (the same p99 was then 27-44). We guessed that the hot node was the whole problem. It was only the first.

**A busy node gathers** (b7021c9). One run at 100,000, changing one setting every 13 s on all nodes. p99 is for the nine large load machines, and CPU is inside a typical machine:

| | p50 | p99, median and worst | CPU |
| --- | --- | --- | --- |
| nothing | 6.7 | 23, 32 | 62-68% |
| a write to each peer every 1 ms | 6.7 | 27, 33 | 57-68% |
| every 3 ms | 9.0 | 22, 25 | 53-67% |
| and syncs 2 ms apart | 11.6 | 25, 29 | 51-58% |
| and watchers' batches 10 ms apart | 11.0 | 24, 28 | 47-57% |
| and 8 times the room for garbage | 10.9 | 23, 29 | 46-59% |
| and only 2 threads | 11.5 | 36, 42 | 42-56% |
| 5, 4 and 15 ms, on 3 threads | 16.4 | 33, 55 | 42-51% |

The differences in p99 are near the noise; those in CPU are not. We kept 2.5 ms for writes, 1 ms for syncs and the room (a collection made edits late for 94 ms), above 3,500 entries a second only, so that Peak pays nothing.
It costs a busy node 2.5 ms at the median and about 300 MB. Two smaller changes were not measured alone: checkpoints encode on half the cores (2bd145d),
and while tokens are ample, routine pool reports go to 47 nodes twice a second, not 25 times (58558ff).

## The pool, at 100,000 edits/s

A pool of 15,000,000 lasted 1.2 s, and 14,999,969 were spent. Of 400,000,000, in 32 s, 399,999,971. **None was over**, and after its first refusal no load machine spent as much as 0.001% of the pool.
The last edits' p90 was 10-96 ms with the small pool, and 12-19 with the large. In that run 4 of the 18 load machines were stopped while they still read the other sites' ledgers, so their checks are missing.

## One node killed, at 100,000 edits/s

The hottest document's, at Varnholm, for 30 s, on a new cluster each time. Clients keep the owners that they first learned. Nothing was lost or doubled.

| | longest wait, retries included | other nodes' documents, p99 before | meanwhile | longest after its return |
| --- | --- | --- | --- | --- |
| first run | 0.70 s | 22, 26 | 27, 33 | 0.48 s |
| with the taker emptied first (7b107be) | 1.09 s | 19, 26 | 22, 35 | 1.84 s |
| 8ad2f66 | 0.68 s | 23, 27 | 26, 48 | 1.29 s |

**So the others' p99 does move,** by 3-5 ms at the median. The likely reason is that machines at 87% have little room for a snapshot and a tenth of the traffic. The hot shard serves at its site again after 9 s.
Making its new node pass on its own shards first took 2.5 s more and showed no gain above the noise, so it was removed (c75de78).
The 1.4 s that other sites once waited on a busy shared machine did not recur in the first run or the last (0.41 s at most). In the second, the waits over a second came when one healthy machine fell silent to some of its peers; we did not find out why.

## A rolling restart, at 100,000 edits/s

All 48 nodes in 2.5 minutes, each once its site said `backfilled`. All 24 million edits were acknowledged, 0.7% after a retry; p99 was 159, 176. Nodes were ready in about 1.5 s, and the slowest, the hot shard's, in 3.3 s.
**The longest waits were 4.2-4.7 s.** A request passed to a node that is back within 0.9 s is lost without its link going down, and waits out its 4 s: four quick restarts on one machine gave the same 4.0 s. Such requests now fail when the node answers from a new process; that trial then gave 0.45 s. The 48 machines were not run again.
In the runs at 16 nodes, apart from the pool's, each load machine read only its own site's ledger and compared the others' sums; a watcher that catches up by one difference leaves about 0.3% of edits to the ledger and the final text.

## What would break first

Measured at 16 a site, a node sends to a node at another site with which it shares nothing 0.55 kB/s in 9 packets when idle, and 0.83 kB/s in 10 under load. To one of its own site, or one that shares a shard, it sends 1.7 kB/s in 22 when idle.
Each carries 5,000 edits/s within the 25 ms. The rest is extrapolation.

- **At 100 a site,** the hottest document: Zipf traffic stops at about 140,000 edits/s, which 28 nodes carry. Even traffic runs out of shards at 64 nodes and 320,000. A node's 299 links would take 280 kB/s and 4,000 packets a second when idle,
  about what its own edits' requests and answers take now. When tokens are short, reports add 7,500 a second, just as the cluster is asked to be quick.
- **At 1,000,** the full mesh: 3,000 links, 2.8 MB/s and 40,000 packets a second from every idle node, and 75,000 more when tokens are short. These machines would do nothing else.
  Probes would have to go only to nodes that share a shard, reports through one node a site, and `placement.Set` would need more than one word.
