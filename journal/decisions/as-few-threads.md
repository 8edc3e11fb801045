# As few threads as the load needs

Status: stands. A busy loop now [works in rounds](loop-rounds.md), and [no cycle pauses the others](../bugs/0.5/paused-shards.md).

**The problem.** Two limits pull in opposite ways. A busy node was one goroutine: under Firm it was full at little over half of a small machine's cores, and every shard waited for every other's steps.
A quiet node pays mostly for waking threads, so [several fixed loops](several-loops.md) cost Day 0.6 cores, and on a machine with no core to spare they doubled the p99.

## The design

There is still [one loop](node-loop.md), but **its cycles may overlap, and a shard belongs to no thread.** A cycle holds each replica that it visits until it ends, and other cycles pass over that one.
Events for a replica (a commit or a job has ended, a probe was answered, it is to stop) wait in its slot for whichever cycle holds it next.

A **crew** of goroutines runs the cycles (`node/loop/crew.go`):

- One worker does everything while no replica waits. A quiet node has one commit and one burst for each cycle, as before.
- Another joins when a replica has waited for 1 ms, or when work comes while every worker is in a cycle of that length. It leaves when none has waited for half as long.
- A replica whose last step was long begins a cycle of its own, so no other's output waits for it. While it steps, the next worker takes its neighbours. So a busy shard is alone on its thread, with nothing to place or move.
- Workers may have half of the cores that the node can get, and eight at most. Four times a second, if a second worker has been wanted, it adds what it has used to what was idle (`fit.go`). So a node on a crowded machine keeps to one.
  Our first rule took a worker away whenever no core was idle. We dropped it on reading: in an overload, refusals fill the cores, and the node would have gone back to one thread's ceiling just then.

| option | why not |
| --- | --- |
| Fixed loops, each with a run of the shards | They were built. A hot contract still slows the seven or more shards that share its loop, and a quiet node wakes up to eight threads. |
| Fixed loops that one goroutine drives until it is busy | Our first plan. It needs a rule for handing over, one for handing back and one for moving a hot shard, and a window of admission for each loop. It reacts in the time that it takes to measure, which is too late for one long checkpoint. With one shard in each loop it is the design above. |
| [Steps in parallel](node-loop-parallel.md) within a cycle | Each cycle waited for its slowest step. |
| A goroutine for each shard | That was 0.1: a sync for every 1.2 edits. |

We steer by the wait, and not by busy time, because the wait is what we want to bound. It also bounds the cost: workers leave while steps still gather half a millisecond of input.

## What the shards share

The locks are those of [several loops](several-loops.md#what-the-shards-share): one shared commit at a time, a lock on the count of texts, on the transfer window and on spare time, and a pause of the other cycles when a text must leave memory.
Admission has one window and one set of weights for the node, as before, so a writer gains nothing by spreading its edits over shards. The pulse waits for every cycle under way, so one stuck shard still takes the node out of service.

A step asked the pool's gate for the time through seven locked calls. That was 1.4% of a node's CPU at Peak, and all workers would meet there. Now a reading serves for 2 ms, or until the gate has news, and never while a day is about to end.

## Figures

**On a quiet machine Firm misses both targets:** at 25,000 edits/s its p99 is 55 to 235 ms, and 50,000 are not carried. Two workers were too few, and a wait of 4 ms was not shown to be better than 1. See [the runs](../measurements/firms-tail-on-one-machine.md).
That a busy shard does not slow its neighbours is shown only on virtual time.

**With no core to spare.** Three nodes and Firm's load (`--scale 0.02 --rate 7000`) shared six cores of a crowded machine, in turn. These runs are noisy, and would hide a small harm.

| | ack p50 | ack p99 | cores a node |
| --- | --- | --- | --- |
| one worker | 126, 128, 109 | 345, 390, 309 | 1.36-1.39 |
| our first rule for spare cores | 140, 67, 72 | 609, 250, 249 | about 1.47 |
| three workers, whatever the cores | 117, 68, 85 | 470, 209, 289 | 1.44-1.50 |

So even forced workers did not double the tail, as fixed loops had. Today's rule gives such a node one worker.

## A quiet node: cheaper cycles, and why not one thread

In profiles of Peak with TLS, and of Firm on twelve machines, a step's fixed work is 6 to 8% of a node's CPU. It is spread over some twenty parts that each take 0.1 to 0.7%. We took the pieces that needed no change to the protocol's timing.
Their shares are from those profiles. Each is below the noise of a timed run, and none was timed alone.

| | share before |
| --- | --- |
| the pool's clock, read for each step | 1.0-1.4% |
| counting a shard's texts twenty times a second | 0.7% |
| looking through all 64 replicas four times in a cycle; now their times lie side by side, and only those that wrote or stopped are visited | under 0.5% |
| a second system call to time each short merge | 0.35% |

Skipping the parts that have no input would change when timers are seen, for perhaps 4% (reasoned). We did not try it. **The target of half the CPU at Peak is missed:** cycles cannot give it.

**One thread for the loop, the links and the clients was not built.** A prototype runs connections as coroutines of the loop's own `epoll`, and had saved 19% on a busy machine.
We timed it again on a quiet one of 32 cores: Peak with TLS, on 624dc21e with one writer for watchers, two runs each, in turn. The load program's CPU shows how fast the machine was in each run.

| on the loop's thread | cores of the busiest node | over the load's | ack p50 | ack p99 |
| --- | --- | --- | --- | --- |
| only the loop | 1.28, 1.04 | 0.79, 0.78 | 5.0, 3.3 | 10.1, 5.6 |
| and the links | 0.92, 0.99 | 0.75, 0.76 | 3.0, 3.4 | 5.1, 5.5 |
| and the clients | 0.97, 0.97 | 0.71, 0.71 | 3.7, 3.6 | 6.2, 6.2 |

The links save about 4%, and the clients 6% more, for a wait that is no shorter. The clients are also the unsafe part:

- An edit's handler can block in many places: the audit log, a host that is starting, another node, a detour, a guarded edit's decision. On the one thread each stops the links, and so perhaps the very answer that it waits for. A watchdog frees it only after tens of milliseconds.
- The handler finds its coroutine in its context, which detours pass to other goroutines. One of those that parked would corrupt the coroutine.
- A long step would stop the reading of links, and so undo the independence of shards that the crew gives.

It would pay to look again if plain edits get a path of their own that cannot block.

## How it is checked

- The simulator runs the real `Loop` with cycles that take up to 30 ms, and with one, two or four at once, changing at random (`TestSeedsWithOverlappingCycles`, and its twin for node groups). Other seeds run as they did. It still takes each step at one instant.
- The crew runs on virtual time, under the race detector. Its law is that every input, write, job and timer is seen to, whatever the timing and however the number of workers changes.
- `verify` ran with faults under the race detector, with four workers forced and a wait of 0.2 ms. It found no race and no wrong answer, in two runs, one with TLS and the extended faults. Under the detector both missed time limits, as one loop does.
- Real nodes ran Firm under the detector with 1.5 MB for texts. One paused its other cycles over 3,300 times. There was no race, and every check passed.

## The failure that was left open

With several loops, `verify --seed 546514390` under the race detector, on a starved machine, once left a node not ready for a minute while views kept changing.

**It has nothing to do with threads.** We ran that seed with c50ab937, which has one loop and no locks, under the detector:

| cores for three nodes and their load | after all three are stopped and started |
| --- | --- |
| five | They are ready after 30 s. No answer is wrong. |
| one | The same failure: a node is not ready after a minute. Its log has 113 lines of new views and 25 of retirements. They agree 29 s after the load ends. |

With one worker of the new build on one core, the cluster did not even finish starting. Each node then had a third of a core at most, and the detector makes it several times slower.
All 64 shards change views at once, and some go without progress for longer than the 15 s after which a site is retired. A retired site must catch up and rejoin, which is more work. A node is ready only when all its shards serve at one moment.
So the protocol's time limits assume some CPU, and nothing is lost without it. We read that mechanism from the logs, and did not time the single steps.
