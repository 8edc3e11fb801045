# Where the time goes: Firm on twelve machines

Status: two tables. The first was taken before any speed work of 0.4, and [the second](#the-second-run) after its first round.

**The question.** At full size, with security on, where does an edit wait, and are the machines then computing, sending, on disk or idle?
A machine of 32 cores holds one node a site and its load. It cannot hold four nodes of eight cores a site, nor show whether the slowest machine is slow or only has more to do.

**The smallest cluster for that** is the target itself: 3 × 4 nodes of 8 cores, and two load machines of 8 cores at each site.

## Method

`quillmesh-lab bench firm --scale 1 --rates 20000,50000,100000 --duration 45s`: 100,000 documents, 10,000 of them active, 50,000 clients, TLS and a credential, and round trips of 80, 160 and 240 ms. One run.
The machines are virtual and unequal: the same loop took 0.39 to 1.03 s on them, and their hosts took up to 3.6 of their 8 cores away ("stolen"). Traffic goes through tunnels, which take about one core of each.

Each node's `/proc/stat` and `/metrics` were read every 5 s. The phases are `quillmesh_edit_phase_seconds`, which times one edit in 16 at its host. The shares of CPU are from ten seconds' profiles of all twelve nodes.
A steady load has no finish, so **a / b / c** is the median machine, the eleventh of twelve (90%), and the last. Times are ms above the floor.

## The limit

- **A wait:** two syncs that overlap (1 ms here), the hop from the client to its node and back (2 ms), and a few hundred µs of work. So about **3 ms**.
- **A rate:** each site applies every edit (10 µs in batches), writes it to one watcher (about 20 µs with TLS, on these machines), and serves a third of the requests (60 µs each). That is 50 µs an edit. A site has 27 cores beside its tunnels, so about **540,000 edits/s**. The unit costs are reasoned from profiles.

## The table

| | 20,000 edits/s | 50,000 | 100,000 | the limit |
| --- | --- | --- | --- | --- |
| acknowledged a second | 19,960 | 49,400 | 74,600 | 540,000 |
| the client's typical wait; its slowest 1%, at three load machines | 8-18; 28-535 | 22-42; 205-1,632 | 423-1,196; never | 3 |
| seen elsewhere, slowest 1% | 80-518 | 5,000-12,200 | 9,200-9,900 | 3 |
| a site's CPU for each edit, µs | 390 | 245 | 235 | 50 |
| **The typical edit waits for** | | | | |
| admission | 0 / 0 / 0 | 0 / 0.9 / 7.7 | 0.2 / 9 / 61 | |
| its shard's step | 0.4 / 0.9 / 1.4 | 3.0 / 16 / 26 | 73 / 115 / 127 | |
| votes | 6.6 / 8.3 / 12.7 | 18 / 47 / 57 | 268 / 367 / 370 | 1 |
| the merge | 0.3 / 0.4 / 0.7 | 1.3 / 4.9 / 19 | 45 / 66 / 68 | |
| a core for its caller | 0.1 / 0.2 / 0.4 | 0.4 / 1.6 / 3.2 | 5.5 / 7.6 / 8.1 | |
| **The slowest 1% wait for** | | | | |
| admission | 0 / 0 / 0 | 0 / 4 / 272 | 28 / 999 / 2,235 | |
| its shard's step | 3 / 9 / 17 | 28 / 181 / 566 | 146 / 200 / 379 | |
| its document, or a view change | 0 / 1 / 2 | 0 / 18 / 64 | 545 / 3,070 / 3,100 | |
| votes | 30 / 51 / 73 | 157 / 369 / 879 | 321 / 675 / 924 | 5 |
| the merge | 1 / 4 / 35 | 50 / 670 / 874 | 117 / 696 / 991 | |
| **A machine's 8 cores** | | | | |
| computing, in programs | 1.5 / 1.8 / 1.8 | 2.5 / 2.9 / 3.1 | 3.8 / 4.1 / 4.3 | |
| in the kernel: mostly sending and waking | 1.3 / 1.4 / 1.4 | 1.5 / 1.6 / 1.6 | 1.7 / 1.9 / 1.9 | |
| waiting for the disk | 0.2 / 0.3 / 0.3 | 0.2 / 0.2 / 0.3 | 0.1 / 0.1 / 0.3 | |
| stolen | 0.3 / 1.3 / 1.9 | 0.3 / 1.2 / 3.6 | 0.4 / 1.4 / 3.5 | |
| idle | 4.6 / 5.0 / 5.4 | 3.2 / 3.7 / 3.9 | 1.9 / 2.3 / 2.6 | |
| **The one loop is busy, %** | 60 / 86 / 86 | 89 / 99 / 99 | 98 / 100 / 100 | |
| a sync, ms | 1.0 / 1.4 / 2.3 | 1.1 / 5.3 / 5.4 | 3.8 / 8.4 / 18 | |
| MB a second written; sent (median) | 12; 6 | 26; 10 | 44; 12 | |

Writing the 100,000 first drafts took the load machines 100 / 110 / 110 s.

| a node's CPU, % | 20,000 | 50,000 |
| --- | --- | --- |
| the loop, without merging | 25 | 18 |
| feeds and watchers, with their sockets | 17 | 17 |
| merging | 9 | 14 |
| clients' HTTP, rights and sockets | 11 | 14 |
| Pebble and syncs | 11 | 9 |
| the scheduler, and waking threads | 13 | 8 |
| images, checkpoints and the history's index | 2 | 9 |
| the collector | 5 | 6 |
| links, and the rest | 7 | 5 |

## What it says

**The machines mostly wait, and for one thread.** At 50,000 edits/s three cores of each are idle while its loop is 89 to 99% busy. An edit passes its own loop three times and the voter's twice, so the voter's queue shows as "votes".
Even at 20,000 the loop is 60% busy, for 4,800 edits a second: 125 µs each. Most of that is a step's fixed work.

**The last machines were last because they were slower, and then because they had more to do.** The worst lost 3.6 cores to its host. At 50,000 it had the least work of all, yet its edits waited 515 ms for a step, its shards changed views, and watchers were up to 12 s late.
The next worst lost 1.2 cores and also had the hottest document: 15,200 entries a second, against the median's 11,700. Nothing moves a shard away from either.
A slow machine also makes the tail of the sound ones that it votes for: one had a queue of 0.8 ms, and waited 176 ms for votes.

So, in order: several loops; cheaper steps; one writer for watchers; and shards placed by how busy a machine is, and not by how many it has.

## What was not checked

Two of the six load machines passed every check. The other four did not finish theirs. Each holds 15,000 watches, and at 100,000 edits/s it had been allowed 9,000 connections more, on machines with 20,000 descriptors.
The one that ended could not open sockets for its final reads. So the last column is partly the load's own limit. The rates of the three that did not end are from their progress lines. Use three or more load machines a site.

## The second run

**The question.** With several workers, one writer for watchers and shards placed by load, what is the table now? And, since commits are gathered in a new way, does a loss of power at every machine still keep every acknowledged edit?
Only separate machines drop what was not synced. The cluster is the same, with three load machines at each site, so that none runs out of descriptors.

These machines were slower than the first (0.71 to 1.19 s for the same loop), so the earlier build ran on them too. **One run of each, and all nine load machines passed every check in each.**
The new nodes are de135706b, which lacks events and the testers' fixes. The two main columns have the same load program, whose clients do not leave a slow node.

| | before | now | the limit |
| --- | --- | --- | --- |
| 20,000 edits/s: typical wait; slowest 1%, over the nine load machines | 12-13; 39-53 | 12-20; 27-123 | 3 |
| 50,000: the same | 34-41; 211-356 | 19-39; 126-276, and 1,651 at one that itself ran 944 ms late | 3 |
| 100,000: acknowledged a second | 83,100 | **98,400** | 540,000 |
| 100,000: typical wait; slowest 1% | 380-1,589; never | 89-548; 633-1,182, and never at three | 3 |
| the median node's cores, at the three rates | 2.2; 3.3; 4.8 | 2.3; 3.6; 5.3 | |
| a site's CPU for each edit at 100,000, µs | 230 | 215 | 50 |

**The aim of 25 ms at 50,000 is missed by five to eleven times.** The ceiling rose, and the wait for a step is gone, but an edit is no cheaper.

| now | 20,000 edits/s | 50,000 | 100,000 |
| --- | --- | --- | --- |
| **The typical edit waits for** | | | |
| its shard's step | 0.5 / 0.9 / 1.6 | 1.3 / 1.6 / 2.1 | 9 / 37 / 41 |
| votes | 7.9 / 11 / 19 | 13 / 20 / 27 | 85 / 219 / 294 |
| the merge | 0.3 / 0.4 / 0.8 | 0.6 / 1.6 / 2.7 | 10 / 35 / 52 |
| a core for its caller | 0.2 / 0.2 / 0.6 | 0.3 / 0.6 / 1.2 | 10 / 23 / 24 |
| **The slowest 1% wait for** | | | |
| admission | 0 / 0 / 0 | 0 / 0 / 1 | 0 / 82 / 888 |
| its shard's step | 1 / 4 / 9 | 5 / 16 / 29 | 42 / 423 / 445 |
| votes | 30 / 37 / 62 | 89 / 154 / 170 | 256 / 477 / 725 |
| the merge | 1 / 6 / 39 | 25 / 59 / 113 | 155 / 446 / 1,343 |
| a core for its caller | 1 / 4 / 16 | 8 / 20 / 21 | 16 / 32 / 56 |
| **A machine's 8 cores** | | | |
| computing, in programs | 1.9 / 2.3 / 2.3 | 3.1 / 3.5 / 3.5 | 4.5 / 4.8 / 4.9 |
| in the kernel | 1.6 / 1.7 / 1.7 | 1.7 / 1.9 / 2.0 | 2.0 / 2.1 / 2.1 |
| waiting for the disk | 0.3 / 0.3 / 0.3 | 0.2 / 0.3 / 0.3 | 0.1 / 0.1 / 0.2 |
| stolen | 0.2 / 1.1 / 2.4 | 0.1 / 0.4 / 0.7 | 0.1 / 0.2 / 0.2 |
| idle | 3.9 / 4.8 / 5.4 | 2.6 / 3.5 / 3.6 | 1.2 / 1.5 / 1.6 |
| workers at work | 0.8 / 1.1 / 1.2 | 1.5 / 1.7 / 1.8 | 2.4 / 2.7 / 2.9 |
| a sync, ms | 1.0 / 1.8 / 3.3 | 1.4 / 2.2 / 2.4 | 6.6 / 9.9 / 11 |

At 50,000 the slowest edits' wait for a step fell from 23 / 48 / 50 to 4 / 13 / 18. The last machines were those with the hottest document, and at 20,000 the one that lost 2.4 cores. Each site moved one shard off its fullest node by itself.

### What stands in the way

1. **"Votes" is most of every wait, and is not yet split.** It holds the tunnels' queues, the links' gathering, the voter's step and two syncs. At 50,000 the voter's step and sync explain 3 of the typical 13 ms. Time a message from its send to its handling next.
2. **At 100,000 the machines are nearly full,** so each edit must cost less. Feeds and watchers are a fifth of a node at 50,000.
3. **The one writer for watchers seems to cost Firm more,** though it saves at Peak. In ten seconds of twelve nodes at 20,000, feeds and watchers took 60 CPU-seconds against 41, and at 50,000 they took 84 against 73. We did not find why.
4. **The history's index took 31 against 16** at 50,000. About half of that decodes shelved versions.

### Clients that leave a slow node made things worse

The first run of the new nodes used the new load program too, whose clients leave a node that is silent. Its hosts stole more (up to 2.5 cores), so it is no fair pair. But it was worse than the earlier build: a node took 2.6 cores at 20,000, five of eight load machines had a slowest 1% of seconds or never at 50,000, and about 61,000 of 100,000 were acknowledged, by the progress lines.
Watchers had hopped as 10,000 started at once, or while their own machine was starved, and stayed away from the shard's host. One node had 4,300 against 2,500, and their feeds were relayed. Edits that hop close their connections, and handshakes rose from 2 CPU-seconds to 22. Under the overload, shards also changed hosts.
That was `clients-hop-1`. [Watches now go back](../decisions/silent-nodes.md#going-back).

### Every machine loses power

At 20,000 edits/s in 10,000 documents, with security on, all twelve lost their power and their seals, and were started again at once (f424eda75). They were ready in 2.1 to 3.1 s. All nine load machines passed every check, so **nothing acknowledged was lost.**
One machine's loss of power, and a freeze, were not run on this cluster.

### The first drafts

With three load machines a site, the largest drafts were refused for two minutes: all are written under one credential, whose share of the node's time the small ones took. That ended two runs before they began. The load now waits for ten.
