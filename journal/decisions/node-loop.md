# One loop for each node

Status: stands, but its cycles [may now overlap](as-few-threads.md).

**The problem.** Each of a node's 64 replicas had a goroutine, a timer and a writer. A profile of a many-document load showed the cost to be
for each event, not for each edit: a sync held 1.2 edits, and half of a node's time went to the kernel and to waking threads.
A panic in one replica ended all 64. The simulator ran an imitation of that code, with a disk that took several of one replica's writes at once, which the real one never did.

**What we built.** `internal/node/loop`. In a turn, each replica that has input or a due timer takes one step. Then comes one commit, then the messages, then the answers.
`Loop` has no goroutine, clock or disk, and the simulator runs it. `Runner` gives it those on a real node.

- The commit runs beside the loop, one at a time. Writes gather for as long as the disk takes, so a slow disk delays no message.
- A replica's write of 256 KB or more gets a commit of its own, because it goes to a file with two syncs, and the other shards would wait for them.
- A step takes at most 512 inputs. A turn ends after 1 ms, and the next begins with the replica that was next in line.
- A panic or an error, in a step or a job, stops that replica. It leaves no handoff state after a panic, and is opened again with backoff. A failed commit stops the replicas that were in it.

## Figures

`quillmesh bench`, 7 s after 3 s of warming up, with the whole cluster on one otherwise idle 32-core virtual machine, and the builds in turn. Each range is of three runs.
Times are ms above the floor at the worst site. Cores are summed over all nodes. The loop is 4b62d2e, and the gap is 0e8a4a2 on the same engine.

| load | build | cores | ack p50 | ack p99 |
| --- | --- | --- | --- | --- |
| `peak` | 834a5a7 | 1.63-1.80 | 1.7-2.0 | 3.5-3.8 |
| | **the loop** | 1.61-1.68 | 1.7-1.8 | 3.3-3.6 |
| | with at least 1 ms between turns | 1.25-1.35 | 3.9-4.1 | 6.0-6.4 |
| `firm --scale 0.03 --nodes 3` | 834a5a7 | 5.32-5.85 | 2.5-2.9 | 4.8-5.9 |
| | **the loop** | 4.90-5.28 | 2.4-2.8 | 4.5-6.0 |
| | with at least 1 ms between turns | 3.88-4.55 | 4.5-5.2 | 6.7-8.5 |
| `firm --scale 0.03 --nodes 1 --rate 20000` | 834a5a7 | 8.78-9.64 | 6.1-6.5 | 11.9-13.0 |
| | **the loop** | 6.93-7.36 | 8.7-10.1 | **20.0-24.4** |

So the loop changes nothing at Peak, saves about 8% on Firm, and at 20,000 edits a second on one node saves a quarter of the CPU but **waits longer**.

We had expected the prototype's gain, of 40%. That came from its tick, and not from its having one goroutine: at 1,000 to 2,000 edits a second, a loop that never waits seldom finds two things to do.
A least gap between turns saved a fifth more, but an acknowledgement takes four turns, and it missed the 5 ms target. It was removed in 1f63ab1.

A second series, on a noisier host, took 16a8779, which also has the new engine and the node's [new parts](node-parts.md):

| load | build | cores | ack p50 | ack p99 |
| --- | --- | --- | --- | --- |
| `peak` | 834a5a7 | 1.76-1.86 | 1.9-2.0 | 3.8-4.4 |
| | 16a8779 | 1.94-1.99 | 2.1-2.2 | 4.6-5.0 |
| `firm`, 20,000 a second on one node | 834a5a7 | 10.3-10.9 | 6.6-7.5 | 14.1-16.1 |
| | 16a8779 | 8.8-8.9 | 15.5-15.9 | **45-48** |
| | without the pause between a busy node's syncs | 8.4-9.1 | 13.4-17.7 | 42-53 |
| idle, one node (`go test ./internal/node -run none -bench Idle/1-a`) | 834a5a7 | 0.055-0.063 | | |
| | 16a8779 | 0.052-0.057 | | |

Our guess that the pause between syncs caused the longer wait was wrong, and the pause stays.

## What is left

**The loop is one core, and all of a node's shards share it.** Under the 20,000 a second, its profile (taken on a busy machine) is flat: 24% merging, 16% admitting edits, 14% taking other sites' entries, 14% applying them, and 17% page faults throughout.
Stepping replicas in parallel would undo what makes the loop simple, since they now share budgets without locks. The ways out are to merge in jobs while the loop is behind, or to add nodes to the site.
`quillmesh_loop_turn_seconds` shows when that is due.

An idle node still steps all 64 replicas for each answer to a probe, twenty times a second. Shards that sleep would end that.

## The simulator

The first version of the loop replaced a replica's timer at each step, where the old code had only ever brought it forward. Two scenarios then gave two answers in the other order. We restored the old rule, and every scenario passed unchanged.
They do depend on the random draws, though: at 834a5a7, one to six of them fail under each of six other seeds.

With the real loop (4b62d2e), 2 of the liveness check's seeds 1 to 20,000 fail (1255 and 12082), where 6 did at 834a5a7. A change of timing redraws which seeds fail, so that is no worse, and not proof of better.
Its 5,000 seeds with a handoff pass, as before. Of the 124 mutants, 113 were settled by the scenarios and one seed, as killed or as known to be redundant; seeds killed the other 11.
We later tried [stepping replicas in parallel](node-loop-parallel.md), and removed it.
