# A lost machine among twelve

**The questions.** One machine of 32 cores cannot carry 50,000 edits/s through twelve nodes, nor lose one machine's power.

1. What does [one budget for work that can wait](../decisions/one-budget.md) gain by itself when a machine is lost, and how long does the full copy then take? On four cores the load and the other sites are as starved as the neighbour, so the waits say nothing.
2. With all of this release's speed work, what does an edit cost a site, and what do a power cut and a freeze cost the clients?

**The smallest cluster** is the target's 3 × 4 nodes of 8 cores, and three load machines a site, since two run out of descriptors.

The first question is answered [with the budget's design](../decisions/one-budget.md#what-it-gains). The rest of this page answers the second.

**Every target is missed.** A lost machine now costs an edit 1.2 to 2.0 s and a watcher 2.2 to 2.7, for an aim of 1. An edit costs a site 6 to 7% less, for an aim of half. Nothing was lost.

## Method

Firm at 50,000 edits/s, with security on, 16 GiB a node, and round trips of 80, 160 and 240 ms. One run of 51d006aa and then two of 7063c8e8, on the same machines, **all under the load program of 7063c8e8,** which opens its connections in advance.
All builds had gauges added, which cost 0.01 cores. The hosts stole a median of 0.1 cores of a node, and up to 1.2.

The steady figures are from seconds 103 to 153. At 155 s a machine of Varnholm was cut off and lost its power, and it started again 77 s later. At 305 s a node of Kestrel Bay was frozen for 12 s. A fault's figures cover the 43 s after it.
Each run had 19.6 million edits, and every answer, text and watcher was checked. So were the ledgers in both runs of 7063c8e8.

## The targets

| | 51d006aa | 7063c8e8 | again | target |
| --- | --- | --- | --- | --- |
| no fault: a site's CPU for an edit, µs | 274 | 255 | 258 | 130 |
| the median second's p50; p99, above the floor, ms | 19; 103 | 23; 86 | 23; 91 | p99: twice the echo's |
| a bare echo's p99 above the floor, the median pair | 9 | 9 | 8 | |
| the longest edit, s | 1.6 | 0.8 | 1.4 | |
| resident memory, GB | 2.4 | 3.5 | 3.7 | |
| power cut: the longest edit at its site; elsewhere, s | 1.1; 0.8 | 0.9; **2.0** | 1.5; 1.0 | 1 |
| the latest watcher, s | 2.8 | 2.6 | 2.7 | 1 |
| the three neighbours' full copies, s | 17, 18, 19 | 11, 13, 18 | 15, 18, 18 | |
| freeze: the longest edit at its site; elsewhere, s | 6.7; 2.0 | 1.2; 0.6 | 1.4; 1.2 | 1 |
| the latest watcher, s | 7.9 | 2.2 | 2.5 | 1 |
| the three neighbours' full copies, s | 31, 37, 39 | 13, 34, 39 | 21, 34, 36 | |
| requests refused at other sites, in both faults | 0 | 1 | 0 | 0 |
| edits over 1 s in the whole run | 90,200 | 8,100 | 5,900 | |

**The load's part.** With the earlier load program, on other machines, 8a5f5ec9 had a steady p99 of 204 ms, and its faults cost 2.3 and 17.5 s. So much of the gain over the published figures is the clients', and none of the power cut's is shown to be the nodes'.
The nodes' own gain is that the freeze no longer ends in a collapse, and that rests on one run of the old build on each cluster.

## Where an edit's time goes

The limit is about 3 ms above the floor: one sync at each of two sites. A bare echo was 2 ms above the floor at the median. This is the first run of 7063c8e8, and **a / b / c** is the median node, the eleventh of twelve, and the last.

| ms | typical edit | slowest 1% |
| --- | --- | --- |
| waiting for the loop | 2.4 / 2.8 / 3.1 | 9 / 28 / 28 |
| computing its step | 0.4 / 0.5 / 0.7 | 3 / 6 / 7 |
| waiting for its document | 0 | 1 / 10 / 11 |
| waiting for votes, above the floor | 16 / 19 / 23 | 104 / 130 / 137 |
| merging, and waiting for that | 0.8 / 1.2 / 1.2 | 15 / 44 / 52 |
| waking its request | 0.2 / 0.4 / 0.6 | 13 / 17 / 17 |

Edits mostly wait for votes, which hold the other node's loop, both links and a sync. A sync took 0.7 ms, and 3.6 at p99. The rounds have added 1.6 ms to the wait for the loop, and 2 to the votes.
Of the median machine's eight cores, the node used 3.1 to 3.4, other programs (chiefly the tunnels) 1.2 to 1.4, and 0.2 waited for the disk. Three were idle, of which a node can get only about two.

## Where its CPU goes

These are µs of a site for one edit, from 20 s of profiles at every node. The reasoned limit is 50.

| | 51d006aa | 7063c8e8, both runs |
| --- | --- | --- |
| watchers | 35 | 42; 49 |
| merging | 48 | 42; 41 |
| the loop | 55 | 42; 40 |
| requests | 31 | 32; 30 |
| the scheduler | 13 | 18; 17 |
| compactions | 14 | 21; 10 |
| the index of history | 14 | 12; 13 |
| commits and checkpoints | 14 | 12; 13 |
| images | 9 | 9; 9 |
| links | 8 | 9; 7 |
| the collector | 13 | 6; 6 |
| the rest | 7 | 8; 8 |

The loop, merging and the collector have saved 27 µs. **Watchers and the scheduler have taken 12 to 18 of that back.** No one cost is over a fifth, so no one change can halve the sum.

## A takeover

Over the twelve neighbours of the four faults in 7063c8e8, in seconds after the fault:

| | half | 90% | the last |
| --- | --- | --- | --- |
| hosted their new shards | 4 | 4 | 4 |
| had a full copy | 18 | 36 | 39 |

The limit for the copy is about 10 s, which a neighbour with a core to spare came near. The last ones were last because they had no such core: they ran at 4.7 to 5.3 cores, with little more than the budget's least shares.

## What stands in the way

1. **Watchers of the lost node's documents** are latest in the first second or two, before any takeover, and at the farthest site. That is the same in all builds, and was not traced.
2. **A neighbour has no room.** It goes from 3 cores to between 4 and 5, and gets about 5.2. A collection then makes its edits late for half a second, and clients dial.
3. **A second is passed with no fault, too.** One such wait, of 2.1 s, was a single sync of 838 ms, after which that node had 3,000 handshakes in two seconds. The others, with the 2.0 s in the table, were not traced. Their load machines were themselves 0.5 to 1.1 s late in sending, which includes the wait for a connection.

## Also seen

- A read of the ledger was broken off once, over a minute after the thaw, as "the node that hosts the shard is not answering". The load read it again.
- In one run of each build, the node that had been frozen for 12 s warned that its own clock was 12 s ahead. No clock was changed.

The two clusters, of 150 cores, were held for 30 and 32 minutes.
