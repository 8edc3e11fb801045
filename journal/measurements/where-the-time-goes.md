# Where the time goes: Firm on twelve machines

Status: taken before any speed work of 0.4.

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
