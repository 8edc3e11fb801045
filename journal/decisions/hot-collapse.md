# The collapse at Hot

Status: stands.

**Problem.** At 50,000 edits/s a cluster on one machine fell behind after a minute or two and never came back; on separate machines with TLS it acknowledged almost nothing from the start,
and afterwards one load machine's reads went unanswered for four minutes ([figures.md](../measurements/figures.md)). These were four faults, and looking for them found a fifth.

## Was any answer wrong?

None that the checks can see. In every collapsed run on one machine the only failure was `never answered`: edits refused with 503 for 45 s, after which the load gives up.
The texts, the watchers and the three ledgers agreed. The first TLS run could not read Varnholm, so it could not be checked in full; its repeat below was, and failed only in that same way.

Two later runs also got 410 for a few edits (2 and 1,263). The examples printed had bases 57 to 59 s old when they were made, and edits in those runs waited up to a minute or more in the load's own queue.
So we read them as rightly too old, but did not time each one.

## The client port

| fault | how we knew | cure |
| --- | --- | --- |
| **Without TLS, connections had no bound.** Clients took all 20,000 descriptors, checkpoints could not open their files, and the replicas failed again and again | Our first run on separate machines: nothing was applied from 15 s into the load until it ended | The bound holds in both modes (`api/door.go`) |
| **With TLS, a node at its bound stopped accepting**, and an idle connection may stay for 5 minutes | By reading, and it fits the records: the other two load machines were still checking, and held their connections. The old nodes' descriptors were not recorded | When the last eighth of the places is reached, connections idle for 4 s are closed, and new ones end with their first answer |
| **The lobby pushed out clients in mid-handshake.** With more dials than its 5,000 places, the oldest were closed, and dialled again | The nodes' logs, and 990,000 retries for EOF at one load machine | A guest has 2 s of grace, and the rest wait in the kernel |

We first only closed idle connections. That failed: all 16,000 were in use, and even `/metrics` went unanswered (by our mistake, an earlier load was still running too). Hence the places kept for passing visits.
Then the door cut off our own 5 s profiles, so a connection that awaits its answer is not idle.
**The price of the grace:** strangers who open more than 2,500 connections a second now make clients wait for the kernel's queue, where before they had to outrun a handshake.

The same storm (TLS, 150 watchers, unbounded dialling, 60 s) went from almost nothing acknowledged to **38,400 a second** (about `68bfdc9`; one run each). It still failed its check, with 40,000 edits given up.
The load is part of that: with `--from` it allows itself more connections than it has descriptors, and 30 million of its attempts failed on its own machines. We left that as it is, and added `--connections`.

## Why it fell behind, and stayed there

**What starts it** is anything that takes a fifth from a goroutine that is three quarters busy. On a quiet host that is the first sweep of the window: 0.7 to 0.8 s in every 5 on the replica's goroutine, from about 130 s.
The old build fell behind at 131 and 142 s by the run's clock, and at 42 s when the host took cores away. So the first guess in [speed-lanes.md](speed-lanes.md) was right, and the run that seemed to refute it probably met another cause.

**What kept it there** was that an edit cost more in overload than before it:

- A refused edit comes back hundreds of numbers below its writer's highest, and only 64 were known in memory. The rest were looked up in Pebble, on the replica's goroutine: 17% of its time in one profile. Now 4,096 are known (`replica/ids.go`).
- Clients that retry at once made 17 to 31 million attempts a run. Now a node gives 20,000 such refusals a second, and holds the rest for up to half a second (`api/spacing.go`).
- Late edits have older bases, and the mix then doubles the text. Nothing was done about that.

Offered 100,000 with retries for 70 s, on separate machines with 3 watchers, the old build applied 70,000 a second at first, then about 60,000, and 46,000 in the last 15 s. With these two changes and the next it applied 90,000, 80,000 and 76,000 (one run each).

**For more room**, a hot document's checkpoint takes one core and not four (`68bfdc9`), and comes about half as often; the lengths of shared bases are remembered (`text/lengths.go`, 6% of that goroutine);
and a sweep reads 10 segments for each edit, not 24 (`ee0b747`). A sweep also gets a little with every turn, so it still took 1.1 s in 5 where turns were short; it yields only under a backlog.
**The prices:** about 80 MB more live heap at Hot, and up to twice the log to replay at a restart of a document over 16 MB, which we did not time. We did not measure these changes one by one.

**Wrong guess: that refusals could be allowed by the core.** On 32 cores that was 80,000 a second, which is no limit. At `ce71f0e` the aged run still fell behind at 142 s, to 35,000 a second, and failed its check.
**Not the cause:** Pebble's stalls. The mean sync stayed at 1 to 3 ms unless the host took cores away, and compaction was 3% of a node's time in one profile.

## Old against new

The run that first failed: three minutes of Hot on the aged document, all on one 32-core machine, alternately and under the same load program. "Behind from" is by the run's clock, which starts some 7 s before the window.
"Then" is worked out from the growth of the edits in flight over the next 20 to 40 s.

| build | the host withheld, core-s | acknowledged a second | behind from | then, a second | given up | p99, ms | check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `6290d00` | 7 | 43,991 | 142 s | 28,000 | 238,935 | never | failed |
| `ee0b747` | 9 | **50,012** | never | | 0 | 34 | passed |
| `6290d00` | 167 | 40,975 | 131 s | 23,000 | 832,714 | never | failed |
| `ee0b747` | 485 | 45,773 | 86 s | 41,000 | 5,436 | 37,067 | **failed** |
| `6290d00` | 358 | 26,903 | 42 s | 26,000 | 3,237,371 | never | failed |
| `ee0b747` | 21 | 49,476 | 167 s | 47,000 | 0 | 3,365 | passed |

So it no longer loses half its rate, but **50,000 is this machine's edge**, where three nodes and their load share 32 cores: two runs of three fell behind, and neither caught up before the load ended.

Peak for 20 s on 8 cores, before each of those: p99 3.60, 3.29 and 3.77 ms became 3.15, 3.74 and 3.50; cores 0.62, 0.61 and 0.62 became 0.58, 0.58 and 0.63. Other work lies between the two builds too.

## On separate machines

One 8-core VM a site and a load machine at each, on a new document, one run each, at about `ee0b747` unless another is named. Connections are `--connections 4500` unless they are unbounded. Steal was up to 22% over 5 s (44% in the run at `ea24710`).

| offered | security | watchers | acknowledged a second | p99 at the worst site, ms | cores | check |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 for 240 s (`68bfdc9`) | on | 3 | 49,978 | 49 | 2.9 | passed |
| 50,000 for 240 s | on | 3 | 49,997 | 47 | 2.9 | passed |
| 70,000 for 200 s | off | 3 | 69,994 | 943 | 3.3 | passed |
| 50,000 for 60 s, unbounded | off | 3 | 49,974 | 15 | 2.5 | passed |
| 50,000 for 60 s, unbounded | on | 3 | all, after a storm at the start | 9,252 | 4.1 | passed |
| 50,000 for 200 s (`ea24710`) | off | 150 | about 44,000 applied | seconds | 2 to 3.5 | cut short |
| 50,000 for 200 s (about `a70158b`) | on | 150 | 44,863 | 55,587 | 3.3 | **failed**: 10,598 given up, and those 410s |

**With all 150 watchers it does not hold there.** The nodes had cores to spare and refused little. We blame the machines' tunnels, which carry the watchers' streams beside the links, and lost packets; we did not prove it.
In the runs that passed, the watchers across the links were up to 26 s late at p99, which we did not look into.

**"Every request is answered within 5 s" still fails in a storm of dials with TLS.** In the 38,400 run, 5,000 to 9,000 attempts at each load machine timed out; a node has only so many descriptors, and the kernel queues 4,096 more.
A window of handshakes for each address (`a70158b`) made that 50,000 to 65,000, and was taken out (`7dee581`). The TLS rows after `68bfdc9` were measured with it, and not again without.
