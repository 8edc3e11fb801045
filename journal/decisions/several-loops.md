# Several loops in a node

Status: replaced by [as few threads as the load needs](as-few-threads.md), which keeps its locks on what shards share, and explains its failure.

**This is not in the product,** but for its last section. It costs Day more CPU, and one check failed for a reason that we do not know. [The patch](several-loops.patch) was written beside the first version of [admission](admission.md), and needs merging.

**The problem.** All of a node's shards took turns on [one goroutine](node-loop.md), which was full near 23,000 edits a second however many cores the node had.
A long step of one shard also delayed every other, and an acknowledgement takes four turns. [Steps in parallel](node-loop-parallel.md) had been tried and removed: each turn waited for its slowest step.

**What we built.** One loop for every two cores, from one to eight. Each has a goroutine and a fixed run of the shards. Runs, and not every nth shard, because a node of a group already has every nth: with four nodes and four loops, it would have used one.

## What the shards share

| | chosen | not chosen |
| --- | --- | --- |
| commits | One shared commit at a time for the node. The first loop to end a turn after it starts the next, with every loop's writes. | A commit for each loop, left to the store to group: up to one more sync for each loop. A queue of the loops' batches: a write that comes while its loop's batch is queued waits for one more sync. |
| texts in memory | Counted under a lock. A loop that finds no room pauses the others for the rest of its turn, and then chooses who leaves exactly as before. | A part of the memory for each loop: one contract could not use it all. Sparing the shards that are in a step: a busy one nearly always is. Asking the owner to unload: every rule about turns in the memory would need an answer that comes later. |
| admission | A window for each loop, and one set of writers' weights. | One window: it steers the mean wait, so a full loop with a twentieth of the edits could wait twenty times the target. |
| the transfer window | A lock, held while a replica chooses its requests. | Counters alone: each loop could pass the limit by a request. |
| memory for jobs and replays, and spare time | Checked and taken in one action. | |
| the pulse | It needs every loop, so one that is stuck still takes the node out of service. | |

The pool's board, the day's gate, the marks, the links and the seal were already safe for several goroutines. The share for pushes is still checked before it is counted, so each loop can pass it by one chunk.
The options that were not chosen were reasoned about, and not built.

The simulator gives each node one loop, so a seed still decides everything. It does not try two shards' steps at the same instant. The race detector does, since tests' processes are told that they have eight cores.

## Figures

Three runs of each build, on one machine whose host was noisy. Times are ms above the floor. The second build also has the change in the last section, which was not timed alone.

| load | build | ack p50 | ack p99 | cores a node |
| --- | --- | --- | --- | --- |
| Firm at 25,000 edits/s, one node a site | one loop (bc196ad0) | 114, 96, 63 | 745, 274, 123 | 3.6 |
| | several (51a2eaa8) | 18, 12, 11 | 155, 62, 53 | 4.9 |
| Day | one loop | 30, 12, 13 | 197, 38, 41 | 3.6, 2.9, 3.0 |
| | several | 11, 10, 14 | 107, 45, 154 | 3.7, 3.5, 3.8 |

**Firm gains, but misses its p99 of 25 ms. Day gains nothing that these runs show, and takes about 0.6 cores more.** We had guessed that the one loop caused Day's median, and these runs do not bear that out.
With both builds side by side on crowded cores, Peak took 0.60 cores with one loop and 0.58 with four, in one run. An idle node took the same with both, in two runs, though it took 125 turns a second for 72. Such runs would hide a small cost.

## What is left

- **Day's extra CPU.** We think that it is the waking of more goroutines for fewer steps each, but took no profile. [A patch](several-loops-crew.patch) has one goroutine take every loop's turns until a loop has waited for half a millisecond.
  It has never been compiled or run. As written, several inputs at one moment may each call a goroutine for the same late loop.
- **One failure that is not explained.** `verify --seed 546514390 --docs 60 --size 300000 --rate 150 --duration 45s --tools --faults usual --late-ok` ran under the race detector, at idle priority, with a load average over 100.
  After all three nodes were stopped and started, views kept changing, and a node was not ready for a minute. There was no data race, and no wrong text or charge. Sites were stale before the first fault, so starvation is likely.
  But steps in parallel failed in the same way, and we have not run that seed with one loop.
- Syncs and packets have not been counted on a quiet machine, and no real node has run with several loops and too little memory.

## Records leave memory in portions

A block of 4,096 records of IDs left memory in one step. A tick now takes 96 of each site's, and a sixteenth of the rest. That keeps up with any rate, and the largest portion of a block is about an eighth of it.
