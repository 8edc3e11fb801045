# Why node groups recovered late

Status: partly replaced: its wait of 1.8 s, which [a later trace](node-recovery-traced.md) took out.

*[A later look](node-recovery-traced.md) found that the crowd mostly delayed the checker's own links, and took out the wait of 1.8 s described here.*

**Problem.** `quillmesh verify --docs 40 --secure` with two or three nodes a site missed a time limit in 13 of 21 rounds (9782ed1; five seeds, two minutes a round).
Each run had one virtual machine of eight cores for the nodes, the load and the links' proxies together. They take about 6.5 cores before any fault, and the host stole up to a third of the rest.

We grouped the late reads into episodes, laid each beside the faults, the clashes and the nodes' logs, traced every replica's changes of state, and took whole-machine profiles.
A run at a fifth of the rate then told mistakes of logic from a shortage of processor.

| cause | seen as | change |
| --- | --- | --- |
| A clash of IDs while a site was lost, or meetings that duelled | 7 of 18 stale episodes had a clash in the second before | in the replica: freshness through meetings (561b5f1) |
| **Lanes.** A starting node dialled 32 to every node that it shares a shard with | 5 processor-seconds of handshakes in one restart of nine nodes | lanes in proportion to the shards shared, so 32 between two sites |
| **Clients' handshakes** (below) | starts of 4.2 to 7.5 s; answers after 5.3 s; links that flapped | handshakes take turns; a starting node keeps clients waiting; requests wait less |
| A dead node's shards were taken on word 1.5 s old, from a site that had failed since | the third site stale until both were back, twice in four rounds at the low rate | both sites must be asked *after* the 2 s wait |
| A shard was handed over while another site's disk was full | 4 s of waiting for a replica that could not promise | a node says that its disk is failing, and is then no witness |
| After a restart of everything, nodes that had not yet found each other began to copy shards | needless snapshots in the midst of recovery | no copy starts until both other sites are sound; a neighbour that answers keeps its shards |
| A node that hosted nothing was "ready" after 2.5 s, whatever its site could answer | a site that was ready and refused half its requests | that limit holds only while every site answers |

## The crowd at the door

Over HTTP/1.1 a request that waits holds a connection, so its client dials another. With TLS a dial costs about 1.5 ms, both ends together. When a site stalls or starts, thousands dial in a second;
the replicas and the links then queue behind the handshakes, requests wait longer, and more clients dial. In a restart of nine nodes, handshakes were a third of all the processor's time.

The test for a start was `--seed 5 --nodes 3 --faults kill-all --longest-fault 12s --duration 100s`, each build on the same three or four machines, in both orders.

| tried | result | |
| --- | --- | --- |
| Handshakes take turns, one for every four cores. A turn ends at the node's first write, so a slow client cannot hold one | under the harshest faults, 5 slow answers against 98 and 137; one round each, on the three machines that lost under 2% | kept |
| An edit waits 3 s and a read 1.5 s, not 3.5. The 5.3 s answers were 3.5 s of waiting, after about 1.8 s of connecting | see the rounds below | kept |
| The client port opens once the replicas have read their disk (06b9b7f) | mean start 2.6 s against 3.2, but 11 of 29 still over 3 s | replaced |
| A starting node refuses what its neighbour could not answer, without the hop (11adce2) | no quicker | removed |
| At most 250 handshakes a second | worse: up to 12.6 s, perhaps because the question "are you ready?" queues too | never landed |
| **The client port opens when the node is ready, or after 2 s** | **23 starts of 1.2 to 2.4 s**, against 12 of 20 over 3 s (up to 7.6) | replaced: see below |
| A node that wakes hangs up on connections that waited over 2 s (019e878) | 2.0 s from waking to recovery, with and without; 15 wakes each | removed |

The shut port was the quickest, but it refused `/healthz`, which the contract says is 200 while the process lives. So since cb074f6 a node listens at once, and with TLS begins to accept when it is ready, or after 1.8 s.
That gives back part of the gain: the two restarts of nine nodes on eight cores that we then saw took 3.0 and 3.5 s. The runs below are from before that.
We kept the post-quantum key exchange: by the profile it is about an eighth of a handshake.

## Afterwards

The same seeds on 2c68f83, which also has the replica's fixes and a stricter checker. Nothing was wrong; before, one ID had kept two contents in a move.

| `--docs 40 --secure`, 2 min a round | rounds late on 9782ed1 | on 2c68f83 |
| --- | --- | --- |
| `--seed 632338768 --nodes 2` | 3 of 5 | 2 of 5 |
| `--seed 238259211 --nodes 2` | 5 of 5 | 0 of 5 |
| `--seed 365686574 --nodes 3` | 3 of 4 | 2 of 4 |
| `--seed 239010546 --nodes 3` | 1 of 3 | 2 of 3 |

No start was slow. **Still late**, on machines that lost under 2.5% to their host:

- **A paused site wakes while another has lost its disk** (3 rounds). All are stale until 3.5 to 8.7 s after the wake, as links take 2 s to come up. At 100 edits/s they took 0.3 to 0.7 s, so we blame the crowd.
- **Nine nodes just after two faults** (2 rounds): stale for 0.6 and 2.4 s. In one, six reads also broke the rule `unread`. Neither was traced.
- **Nine nodes: 181 answers after more than 5.25 s**, in 3 of 7 rounds, up to 7 s. The same rounds had none before. The queue for turns may add to them, or the disk faults that now reach the log; we did not find out.

At 400 edits/s, on a build of half an hour earlier, three rounds of six nodes were clean.

## Wrong guesses

- That restarts were slow for their round trips. There are about seven of the longest link's 240 ms: TCP, TLS, a probe, a second probe to see the others caught up, the meeting and its opening, and a probe for freshness.
  On a young cluster nine nodes were ready in 1.4 to 2.5 s before any change. Only a busy machine was slow.
- That the first A/B test would tell. It used that young cluster, where both builds passed.
- That the machines were quiet. Read `steal` in `/proc/stat` before believing a run: one of ours lost 33%.

## Founding beside a damaged disk

Three damaged disks already founded nothing. Trying it with node groups found a hole: only the damaged node held back, so with its neighbours blank the shards that it did not host were founded afresh.
Nodes now tell each other (`TestOneDamagedDiskAmongBlankOnesFoundsNothing`, which failed first). Disks that are *all* blank cannot be told from a new cluster, and still found one.

## Not explained, and not tried

A test of relayed links once lost a small message at a load average of 60. It passed 36 runs with three copies on four busy cores. With sixteen copies on two, links never came up at all, which says nothing.
Later, 11 of 24 copies failed at a load average of 400. In the one log that we read, links that nobody had cut went down and up, and the cut one was taken for working: routes were changing under a message that is sent only once.
Links promise only their best effort, and replicas ask again. The test is unchanged, and needs a machine that is not starved.

Packet loss was dealt with [later](links-loss.md).
