# A shard that has moved settles in without holding up its node

Status: partly replaced. [One budget](one-budget.md) now paces the warming and the copying.

## The problem

On [twelve machines](../measurements/firm-for-ten-minutes.md), losing one made its site's clients wait for seconds, long after its shards had new hosts. We blamed the copying of histories.

It shows only where a neighbour has cores of its own to run out of, and the documents are aged. With all nodes on shared cores the waits are everybody's, and with young documents they stay under a second.
So we pinned the victim's neighbours to two cores each, of which they used about 60% before the fault, and logged what each slow request had waited for.

1. **Loads.** Every request that was passed on also hurried its text, so all the watched texts were loaded at once. That was over half of the neighbour's extra CPU, and mostly the replay of each image's tail.
   Loads share their cores with the merges of busy documents, so the neighbour's own documents queued behind them.
2. **History and the ledger** were copied at full speed in the same seconds.
3. **A feed threw answers away.** A pull from another node ended with the feed's beat, every 0.7 s, and was made again after 50 ms. One that took longer than a beat could never end.
4. **The hand-back** had the first cause too: a learner loaded every text that was being edited at once.

## The design

- A replica that has come from another node **warms** its texts: half of the cores load them, or one while edits are late, the most edited first.
  A request that can go to another site does so until its text has a turn, and until it is loaded if that should take over 80 ms. Watchers' pulls are such requests. One that cannot go elsewhere has its text loaded at once.
- That lasts for 5 s, and for as long as anything is still to be copied or warmed.
- While edits are late at the node or at any node of another site, its history and ledger get about a tenth of its cores. Probes already say who is late, so no message changed.
- A pull outlasts the beat.

No rule of [passing requests on](through-another-site.md) changes: a barrier only refuses in one more case.

| not built | why |
| --- | --- |
| Loads as a class of jobs with few cores | A queued job cannot be promoted, so a request with nowhere else to go would wait for the whole queue. |
| The same for a replica that has not moved | A site that returns with earlier texts is not passed over, so that it can serve stale reads if it is cut off again. |
| Turn away any edit that has waited 0.2 s unlogged | What was left of those waits was one round trip to look up an ID, 0.2 to 0.4 s in all. |
| Resume a watch in one round trip, for two | It saves 80 to 160 ms, but only for a document's first watcher at a node. |

## What it gains

**A freeze**, on a quiet machine: three nodes a site, 6,000 edits/s with security on, and 1,000 active documents aged by 1.5 million edits. The victim's site has two cores a node. Three alternate runs, in ms.

    quillmesh-lab bench firm --secure --nodes 3 --scale 0.1 --age 1500000 --age-tail 1s --rate 500 --duration 1s --data aged
    quillmesh-lab bench node-failure --secure --nodes 3 --scale 0.1 --rate 6000 --duration 14s --fault pause --data A-COPY --binary A-SCRIPT-THAT-PINS

| | 5579637ab | now |
| --- | --- | --- |
| the slowest edit | 2,510; 1,067; 1,092 | 636; 821; 644 |
| the latest watcher in the takeover, above the one-way delay | 2,624; 1,226; 1,860 | 634; 947; 712 |
| the latest watcher in the freeze's first second | 1,702; 920; 1,259 | 984; **1,217**; 894 |
| p99 in the other nodes' documents, above the floor | 857; 369; 392 | 173; 203; 209 |
| the slowest edit in the hand-back | 1,518; 378; 546 | 394; 360; 369 |
| from the takeover to a full copy, s | 4; 4; 4 | 6; 6; 5 |

The host starved the first run of 5579637ab. No edit was refused in any run, and every check passed.

**A kill**, on eight busy cores: two nodes a site, 1,500 edits/s and 500 documents, aged as above. The survivor has two cores. The noise is as large as some of the differences.

| | 5579637ab | all but the yielding, one run | now |
| --- | --- | --- | --- |
| the slowest edit | 986; 1,254; 801 | 1,517 | 662; **1,001**; 658 |
| the latest watcher | 1,113; 1,042; 956 | 1,379 | 652; **1,071**; 686 |
| the slowest edit in the hand-back | 593; 904; 1,780 | 687 | 646; 554; 572 |
| from the kill to a full copy, s | 8; 7; 11 | 8 | 12; 13; 12 |

**All but the yielding**, with little history. Aged by 300,000 edits, a kill's slowest edit took 882 ms in the takeover for 2,365, in one run each. In the first second, before any takeover, it took 1,314 for 840.
With four nodes a site of two cores each, 9,000 edits/s and no ageing, a freeze's took 472, 442 and 593 for 913, 635 and 497.
So warming helps where the texts are the work, and is not enough where there is much history. The yielding and the pull were not timed by themselves.

## Left

- **It is not enough [on twelve machines](../measurements/firm-for-ten-minutes.md#the-third-run) at 50,000 edits/s,** where a fault still costs seconds for a minute. Their histories were nearly twenty times as long as these.
- A watcher of a frozen node still takes up to 1.2 s, and took 1.3 in one run with cut links, of which 0.7 s go before its client [gives the node up](silent-nodes.md), and longer if that node has lately been slow.
- A full copy takes about half as long again while edits are late, and until then its history has only two copies.
- One late node at another site slows every copy, whether or not it is a donor.
- On eight cores, twelve nodes at 3,000 edits/s did not recover from a thaw within 15 s. The load carries the links there, and was starved too. We did not repeat that.

## What the simulator found

The new order of loads moved its seeds onto an old disk that had missed a timeline, and stopped, as the scenario `timeline-begun-without-a-disk` says that it must. That is the known issue `set-aside-1`.
The random runs did not allow for that. They now refill such a disk, but only one that the run itself has spoilt, and that holds entries which it does not know to be committed.
