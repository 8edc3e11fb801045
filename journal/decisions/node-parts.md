# A node in parts, with one failure detector, under the simulator

Status: stands.

**The problem.** `node.Node` had 37 fields and 140 methods, and any of its files could touch any of them. The code that probes, places shards and chooses routes
read clocks and wrote to sockets, so the simulator could not run it, although the late faults of 0.1 were [nearly all there](late-returns.md).
The node also judged silence in four ways (0.7, 0.9, 1.8 and 3 s), and its links in a fifth.

## The parts

| package, in `internal/node/` | what it hides | it gets its I/O from |
| --- | --- | --- |
| `liveness` | when something was last heard, and the two thresholds | |
| `routes` | heartbeats, the choice of connection and relay, and when to dial | `peer` |
| `directory` | the other nodes, their replicas' statuses, the placement table, and the probes that bring them | `node/probes.go` |
| `reconciler` | which replicas run here, and claiming, opening, promoting, stopping and erasing them | `node/replicas.go` |
| [`loop`](node-loop.md) | the replicas' turns and commits | `loop.Runner` |

`Node` is left with the wiring and the clients' requests. It has 27 fields and 93 methods, 32 of them its public face. Just before the split, new features had brought it to 164.

## One failure detector

`liveness` grades a silence: **up**, **slow** from 0.7 s, **down** from 1.8 s. The directory keeps a detector for each node, and `routes` one for each connection.
One detector for each node cannot serve both: a node that is reached through a relay is up while its direct connection is not, and that difference is what chooses the relay.

| who reads it | slow | down |
| --- | --- | --- |
| links | the connection gives way to another, or to a relay | |
| requests to a neighbour | reads, edits and counts of holds wait for the new route; the rest get 503 | all get 503 |
| placement | no shard is handed off to it, but it stays in the plan while memberlist counts it | its replicas' statuses no longer count |
| reports and broadcasts | are still sent | are not |

The 0.9 s became 0.7, since calls were already given up at that silence, and the 3 s became 1.8. We did not use `core/health`: it grades sites for one replica, within a turn and without locks, and its times are the protocol's.
Memberlist stays. So do placement's 2 s, which are a wait on the *other sites'* word, and the 4 s after which a silent connection is closed.

Two things showed on a starved machine, in the tests on real processes.

- After any silence of 0.7 s a node opened 32 bulk connections, in case a snapshot would be needed. It now does so only for a node that was down. We suspected this when the tests ran out of file descriptors,
  but the code before the split ran out too, with 32 clusters at once. `make test` now runs twelve at once.
- A reservation went on without a neighbour's count of holds after 500 ms, a timeout of its own, and one site granted 41 holds where the bound was 20. It now waits for a neighbour that is slow.

## Node groups in the simulator

`sim/groups.go` runs two or three nodes a site, with all 64 shards and real timeouts. Each node has the real loop, directory, reconciler, placement and link policy.
Its connections keep their order, stall in a cut, and retransmit with backoff, as TCP's do.

A seed founds the cluster, and then for 15 s crashes nodes and whole sites, pauses, drains and isolates nodes, cuts links one way or both, and may wipe a disk, while clients edit under the usual oracle. Then:

1. Within 30 s every node must host its share, in views of three, and keep no old copy.
2. With two sites cut from each other, all three must acknowledge within 3 s, every node must hear every other, and no shard may move.
3. With one node dead, its site must acknowledge edits of every document within 8 s.
4. The texts and ledgers must match all that clients were told.

    go test ./internal/check/sim -run NodeGroups -groups 200 -v

Seeds 1 to 200 passed at 16a8779, with 74,778 acknowledgements, 11,167 handoffs and 58 wiped disks. So it has found no bug yet. To see what it could find, we broke the code in eight ways, and gave each 16 seeds.

| it noticed | it did not |
| --- | --- |
| no relay; no second dial; no takeover from a dead node; old copies never erased; a replica that runs on after losing its shard | a founding allowed at any time; messages heard from a replaced host; an old copy used without being erased |

Those three are second guards, behind the protocol's own, and matter only with more bad disks than these seeds draw.

**Still imitated:** memberlist (a neighbour is alive for 1.5 s after it was last reachable), and passing a request to a neighbour, which is instant. **Not simulated:** bulk connections, redundant connections under loss, TLS, and moving quota between a group's nodes.
