# What no acknowledgement waits for can wait for a beat

Status: stands.

**Problem.** Peak cost 1.1 cores a node, or 550 µs an edit, against a target of half a core. `perf` on a quiet 32-core virtual machine showed that the replica
took 8% of that and merging 2%. The rest was being woken: one node made 18,400 context switches, 12,700 writes and 7,400 reads a second, and three nodes made 3,900 disk flushes.
The kernel's context switch alone was 25% of the samples, Go's scheduler 26%, the log's writes and syncs 16%. Every edit cost three syncs and six messages, each a chain of several wake-ups.

**Idea.** An acknowledgement needs one sync abroad and two messages. The owner's sync has a round trip to spare, and the rest serves only to show the edit elsewhere, which may take 25 ms.
So a site marks its entries as *awaited* only to the witness whose vote is furthest ahead. That witness syncs and answers at once; everything else gathers for a *beat* (`replica/pace.go`).
Nobody chooses the witness: if it dies or its disk slows, the third site's vote overtakes it within a round trip, and until then costs two beats more. On fast links the beat shrinks to an eighth of the round trip.

A second dial, the *push gap*, lets even awaited entries gather. One run of 10 s each at `1c80636`, on that quiet machine; the worst site or node, in ms above the floor:

| beat, push gap (ms) | cores | ack p50 | p99 | p99.9 | visibility p99 |
| --- | --- | --- | --- | --- | --- |
| 0, 0 (as before) | 1.16 | 2.71 | 7.66 | 17.3 | 14.6 |
| 5, 0 | 0.88 | 1.77 | 4.01 | 6.5 | 19.8 |
| **5, 1** | 0.84 | 2.02 | 4.25 | 9.5 | 19.7 |
| 5, 2 | 0.82 | 2.84 | 5.67 | 14.4 | 20.0 |
| 8, 3 | 0.77 | 3.42 | 6.23 | 9.5 | 24.2 |

We keep 5 and 1: the last row that meets the latency targets. The gap buys little at Peak, but holds a hot shard to 1,000 pushes a second.
**Acknowledgements got faster**, presumably because an awaited sync now seldom queues behind one that nobody waits for. **The price** is 5 to 9 ms of visibility.

The push gap was [later removed](speed-peak.md), and so was the monitor thread's cost.

## What did not help

Single runs on the quiet machine, except the last.

| option | cores | |
| --- | --- | --- |
| `GOMAXPROCS=2`, and 1 (before the beat; 1.13 with 32) | 0.95, 0.75 | p99 23 and 32 ms |
| `GOMAXPROCS=4` (0.84 with 32) | 0.87 | p99 8.6 ms |
| `GOGC=2000` (0.84 with our pacing) | 0.92 | collection is 1-3% of the profile |
| 3 watchers instead of 150 (before the beat) | 1.01 | so all of fan-out was 0.12 |
| 400 µs of timer slack, to quiet the runtime's monitor thread (0.84 without; busy machine) | 0.79 | needs the program to execute itself again; not worth it |

**Wrong guesses.** We expected the beat to halve the cost, as it halves the messages, and it took a quarter off: with fewer events, more of them find every thread asleep.
We also expected the watchers and the collector to be large parts.

## What remains

**Half a core is missed:** at `e7030fc` the three nodes take 0.68, 0.80 and 0.54 ([speed-fan-out.md](speed-fan-out.md) has the runs). The profile is now flat (busy machine): Go's scheduler 21%, its monitor thread 12% (5,000 sleeps a second, kept awake by syncs),
the replica's goroutine 18%, the log 16%, watchers 10%, links 9%, edits' HTTP 8%. The middle site is the worst, since it is the nearest witness of both others.
At 667 edits/s a site, a pause short enough for the latency target gathers almost nothing, so the remaining step is a different shape: one thread that reads, syncs and answers without handing over.
We have not measured on bare metal, where waking a thread should cost less.
