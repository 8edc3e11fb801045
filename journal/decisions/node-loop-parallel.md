# The loop's cost at Peak, its one core, and Day's tail

Status: partly replaced: reservations that wait for a view change, by [ones that go through it](hot-day-and-pastes.md).

**The problem.** After [the loop](node-loop.md) and the new engine, Peak took a tenth more CPU than 0.1, and a node with many busy documents was limited by the one core of its loop.
Day's acknowledgements missed their p99 of 10 ms, by far while a site failed, and nobody knew why.

Times are ms above the floor at the worst site, and cores are summed over the three nodes. The whole cluster and its load ran on one virtual machine of 32 cores.
Runs lasted 5 or 6 s after 2 s of warming up, with the builds in turn. Every run passed the benchmark's checks. The machine's host had other tenants; a star marks a run in which they took over a core's worth of time from it.

## Peak: a pool that kept nothing

Go's HTTP client asks for gzip by itself, so the benchmark's timed watcher gets a compressed stream, as our own client does. The compressors, of 1 MB each, were in a `sync.Pool`.
That keeps one for each core, until the second collection. The feed's goroutine wakes on any of 32 cores, so it kept making new ones, which brought on the next collection.
In the first 8 to 15 s a node allocated 515 MB where 0.1 allocated 169, and collected 72 times against 22. Now the first spare is kept where any core finds it (`feed/encode.go`): 189 MB and 37 times.

| `bench peak` | cores | ack p50 | ack p99 |
| --- | --- | --- | --- |
| 834a5a7 | 1.85\*, 1.93\*, 1.84 | 1.9, 2.1, 2.0 | 4.0, 4.9, 4.5 |
| **now** | 2.01\*, 1.98, 1.95 | 2.3, 2.2, 2.1 | 5.6, 4.5, 4.2 |
| with at least 0.4 ms between turns (not kept) | 2.07, 1.91, 1.92 | 3.4, 3.1, 3.0 | 6.2, 5.8, 5.3 |

**Peak still takes 6% more CPU than 0.1, and is far from 0.45 cores a node.** To see where, we ran both builds at the same moment, so that they had the same noise, and profiled all six nodes for 18 s.
Of 48.4 s against 44.8, nearly all the difference is in `Replica.Ready` outside the merge: 8.1 s against 5.0. It is spread over every part that a step visits, and no function there takes 1% by itself.
The sockets, the disk, the scheduler and the merge cost the same in both.

Gathering does not pay at this load. A least gap between turns delays only a loop that has just worked, so it is no fixed tick, but 0.4 ms saved 2 to 3% for 1 ms more at p99. The wait comes first, so work still gathers only while the loop or the disk is busy.
Locking the loop to one thread, to keep its caches warm, took 2.91 cores against 2.60 (side by side, one run).

The next thing to try is fewer steps. Every answer to a probe steps all 64 replicas, which is 1,280 steps a second with cold caches, and at Peak 63 of them have nothing to do.
Those steps also drive an idle replica's timers and its failure detector, so this changes the protocol's timing, and needs the liveness check.

## Steps in parallel, built and removed

This is 5e3d000 with f9904e5. A turn steps replicas one by one for 0.2 ms. If more are due after that, the loop is behind, and it calls their `Ready` on up to four cores. Inputs, the commit, messages and answers stay on the loop's goroutine.
The simulator uses one goroutine for those calls, so a seed still decides everything.

The replicas share little. The counters became atomic, and the documents' memory got a lock. The one hard case is that a replica which needs memory unloads other shards' texts.
We first thought of putting that off until between turns, but a node whose memory is full would then never load in a parallel turn. Instead a replica says when its step begins and ends, and the others leave its texts alone meanwhile.
Shares that are checked before they are counted (pulls, pushes and the transfer window) can be passed by one item for each core. The share for jobs, whose items are large, cannot.

| `bench firm --scale 0.03 --nodes 1 --rate 20000` | cores | ack p50 | ack p99 |
| --- | --- | --- | --- |
| 834a5a7 | 11.2\*, 10.3\*, 9.8 | 9.2, 11.9, 6.6 | 59, 118, 13 |
| one core | 8.7\*, 8.2, 8.2 | 23, 16, 14 | 72, 40, 42 |
| four cores | 10.2\*, 9.6, 9.5 | 16, 11, 11 | 132, 30, 32 |

So the wait is a quarter shorter, for a sixth more CPU, and **it is still longer than 0.1's**. At 12,000 edits a second the loop's own goroutine was at work for 73% of the time, and an acknowledgement takes four turns.
A second series had only starred runs, with p99 of 55 to 214 for 0.1, 99 to 184 for four cores, and 74 to 146 for eight cores after 0.03 ms. It decides nothing.

**What failed.** The first version started goroutines for each turn, and waited for all of them. On a machine with a load average of 180, `verify` under the race detector (seed 297789668) then found two nodes not ready after a minute.
We cannot say how much of that was the machine's. But a turn should not wait for a goroutine that has had no core and has taken no work, and now it does not.
With that seed, at a load average of 40, the new version gave no wrong answer and no data race. One site's contract was stale for 2.4 s, 3 s after its disk had been refilled, where a build without parallel steps kept every limit. We did not trace that.
Without the race detector, the same seed kept every promise and limit.

**We removed it.** It bought 10 ms at ten times the firm's load on a single node, where adding a node does more. It cost a sixth more CPU there, a lock round the documents' memory,
the one kind of interleaving that the simulator does not run, and two failures under the checker that we could not explain.

`bench hot --rate 15000`, with single edits, has p99 29\*, 12.5 and 12.1 on 5.1, 4.8 and 4.9 cores, against 0.1's 13.3\*, 12.7\* and 10.5 on 4.6, 4.6 and 4.3. That is about a tenth more CPU.

## Day's tail

A throwaway build of the benchmark sorted the slowest 1.5% of the edits by kind, and by tenth of a second.

**While a site fails, the slow edits are those that settle a reservation.** In `bench day --fault kill --duration 10s --longest-wait 8s` (one run, p99 149), all 250 were agents' edits, and none was an editor's or a retry.
Nearly all came in two bursts: 1.6 to 2 s after the kill, and as the site returned. Those are the two view changes. Other edits go through one as [speculative entries](no-pause.md), but an edit with a reservation waits for it, and most of Day's have one.
Our earlier suspects, handshakes and bases that the dead site had not passed on, were wrong. Back at the returned site, the median was 95 ms for the next seconds; we think that its clients' reservations had to be passed back to it.

The cure would be to let a site speculate on a reservation that it keeps itself. We did not build it. The account forgets speculative ops whenever it is rebuilt, so such a reservation could be settled twice, and that needs the model first.

**With no failure, the collector is the likely cause.** A node allocates about 140 MB a second, and collects two or three times a second, for 15 ms or more each time (on a busy machine). That is well over 1% of the time.
Half of the garbage comes from searches: the reader's buffer (17%), the window (8%), the working space for filters (10%), and the filters and texts themselves (16%). We did not match single slow edits to collections, and changed nothing here.
