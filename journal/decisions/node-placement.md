# Placing shards without a vote

Status: stands.

**Problem.** A site's nodes must agree on who hosts each shard, move a dead node's shards with no operator, and never let two replicas of a shard unseat each other
for ever. Safety does not depend on this, with one catch: a moved replica is a blank disk, and a shard survives only one bad disk at a time.

| option | why not |
| --- | --- |
| Rendezvous hashing over memberlist's view | No state to keep, but each half of a split site hosts everything, and a node that is a second late after a restart loses its shards to blank disks. It is also uneven at 4 shards a node. |
| Raft within each site | A site of two nodes could not lose one, and a site of one would need a special case. |
| **Claims in a gossiped table** | Chosen. |

These were reasoned about, not built. A claim is (turn, node), and the highest wins. The table rides on the probes to *all* sites, so the halves of a split site learn of each other's claims
from outside. It is on every disk, so after a restart shards stay where their data is. Other sites listen only to the host that the table names, which silences a woken node before fencing has to.

**The other sites are the witnesses.** Memberlist says who is alive and so feeds the plan, but its verdict moves nothing. A shard is taken only when both other sites' replicas have not heard the host for
about 3 s, and are sound. A node that its neighbours cannot reach, but that another site can, keeps its shards: `TestSplitSiteDoesNotDuel` moves none. It also lets memberlist be tuned tightly.
Memberlist runs over the peer links, because a node has one peer port, may sit behind a TCP proxy, and already has TLS there.

Moving sooner would not help clients, who are served by the other two sites at once. It would turn every restart into a copy.

**One site at a time.** Two sites that each see "the other two are sound" may hand over the same shard together, leaving one good disk. So a host first says that it is leaving, and goes only when both other sites, *asked after that*,
say that they are not; of two that collide, the later site backs down. It is Dekker's rule over probes, and `TestOneSiteHandsOverAtATime` runs it on late news.

**A first draft that was wrong.** It also took a shard after 15 s if the other two sites held data but had just restarted, so that a full restart with one node missing would mend itself.
But a restarted replica may be on an old disk, and then the move itself makes the second bad disk, while the good one may be about to return. Those shards now wait, and `quillmesh override` of the node's own site ends the wait.
The exception is a lone empty node at a site with no other: the design promises that it ends the wait, under any name.

**Old copies are erased before reuse.** The meeting refuses two blank disks, but cannot tell an old disk from a good one. So a node that gets a shard back starts it blank.

**A shard is founded once.** The table records each founding. Three blank replicas may found a shard only if no table has it and each has heard from a majority of every site's nodes; two such majorities share a node.

## What the tests on real processes found

- A woken node was fenced, as it should be, and then never took shards again: the rule "do not restart a fenced replica while its successor is heard" also stopped it from *learning*.
- SIGTERM just after another site died did not retire that site, because the replicas had not yet noticed, and the restarted node then waited for it. A stop now waits, 1.5 s at most, until each site has answered a new probe or counts as silent.
- With two disks wiped, only the blank nodes mentioned the override. The survivor, where an operator would look, said only that it was cut off.

Reading the code found a worse one. A replica that reported a damaged record was erased and fetched again; one bad record at all three sites, from a bug or a downgrade, would have erased every copy.
It is now erased only while the rest of its roster is seen running on whole disks.

## Figures

`quillmesh bench node-failure --scale 0.03 --nodes 4` (3,000 edits/s, standard links, a shared machine at a load average of 35-55): with a node killed, the longest wait for any edit was 404 ms, retries included.
The p99 of other nodes' documents was 30 ms above the floor, against 36 ms before. Nothing was lost or doubled. On an idle cluster of 3 a site, draining 22 shards took 2.3 s, and a killed node's 32 shards were live elsewhere within 4 s.

Spreading shards by load, runs on 48 machines, and what would break first at 100 and 1,000 nodes a site are in [scale.md](scale.md).

## When the old copy may go

A move erases its old copy only once two other sites' disks are full copies, and have installed a later view than that copy ever did. Until then it takes its shard back if the new host has joined no view and cannot.
That is also the way out when two sites move one shard at the same moment: both new hosts are blank, so they form no view, and the shard goes back. If the new host may have worked and then lost its disk, the old copy counts as an old disk.
