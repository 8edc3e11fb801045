# Peak: where the milliseconds and the cores went

Status: partly replaced: the shared writer for watchers, which [no longer paid](../measurements/speed-hacks.md).

**Problem.** On an aged document, Peak missed four targets: p99 (7 ms above the floor, for 5), p99 through a failure (12 to 34, for 10),
5,000 watchers (19 ms more, for 10), and cores (0.89, for 0.5).

**How we looked.** `perf`, and a throwaway build that logged by the wall clock every slow turn, sync, proxy write, collection and acknowledgement.
Side by side, in tenths of a second, those usually name the cause. Unless it says otherwise, a figure is from an 8-core VM that held the three nodes, the proxies and the load,
in ms above the floor at the worst site. Cores are the middle site's, which is the nearest witness of both others and so the busiest.
**These VMs' hosts had other tenants.** One build's p99 was 2 ms in a quiet minute and 16 while the host took a tenth of the cores' time, so we alternated builds and counted stolen time.

## Before and after

A copy of a cluster aged by 3,600,000 edits, under the later build's load; `8065eb3` and `ef4333e` alternately, three runs each, every check passing. Medians and ranges. Other work lies between the two commits as well.

| | target | before | after |
| --- | --- | --- | --- |
| Peak for 30 s: p50 | | 1.9 (1.7-2.3) | 1.3 (1.3-1.4) |
| p99 | 5 | 3.9 (3.6-4.4) | **2.9** (2.6-3.2) |
| p99.9 | 20 | 5.7 (5.1-6.2) | 4.3 (4.0-4.9) |
| visibility p99 | 25 | 19.8 (19.7-20.3) | 19.9 (19.8-20.0) |
| cores at the middle site | 0.5 | 0.88 (0.85-1.04) | 0.69 (0.68-0.73), **missed** |
| cores at the other two | 0.5 | 0.79 and 0.65 | 0.62, **missed**, and 0.49 |
| killed: p99 | 10 | 11.7 (10.8-12.1) | **6.7** (5.3-7.6) |
| paused: p99 | 10 | 11.0 (9.6-11.8) | **5.6** (4.9-6.6) |
| silently cut off: p99 | 10 | 10.9 (10.6-11.0) | **8.2** (7.7-8.5) |
| slow disk: p99 ([at `c59f47c`](#a-slow-disk-that-was-not)) | 10 | 8.3 (7.9-9.4) | **3.8** (3.5-4.2) |
| longest gap, in any of those | 500 | 176 | 177 |
| 5,000 watchers add | 10 | 20.2 (18.3-33.8) | **4.4** (3.3-5.7) |

    quillmesh bench peak --age 3600000 --age-tail 100s --data aged      # once; each run gets a copy
    quillmesh bench peak --duration 30s --data copy --binary BUILD
    quillmesh bench site-failure --duration 12s --fault kill --data copy --binary BUILD
    quillmesh bench neighbours --duration 5s --only watchers --data copy --binary BUILD

**With a machine to itself, the old build already met Peak's p99.** The 7 ms, and the 34 through a cut, were taken with four clusters side by side on one disk. So part of the gain over those figures is the method.

One more run of each at `c59f47c`, on a quiet host: Peak for 60 s had p99 2.2 and p99.9 4.0, on 0.53, 0.61 and 0.42 cores; killed 6.9, paused 5.0, cut off 5.7; 5,000 watchers added 5.2.
**On a crowded host the same build missed them**: with about a quarter of the cores' time stolen, p99 was 23 and 16 at Peak and 26 through a cut, and the watchers added 11.

**Security was off.** With it on, 5,000 watchers are 5,000 handshakes in a second and then over a gigabyte a second to encrypt, and **that target is missed**: they added 42 ms on the quiet host, on a new document. On a busy 32-core machine, p99 beside them was 35, against 50 before.
On a crowded host they added 3 s. The load's own handshakes share those cores, and we did not tell its part from the node's.

## What we kept

### A hush (`9eb3c2f`, `6ced8c9`)

Go's monitor thread was 15% of a node's samples. Whenever every processor has been idle, the next system call sets it polling every 20 µs, and at Peak that is thousands of times a second.
It backs off to 10 ms if some processor is never idle. So under load one goroutine sleeps in the kernel, 8 ms at a time, and holds a processor (`alarm/hush.go`).
One run each on a new document: **0.85 cores without, 0.70 with**, and the same p99. The monitor has left the profile.

It leans on how Go 1.26 behaves, but only for speed. It stands aside when over half the processors are at work, and is not kept with fewer than four.
We did not hide the sync from the runtime with a raw system call: a disk that hung would then stop the whole process at the next collection.

### No push gap (`3dd3d44`)

Awaited entries used to gather for 1 ms ([speed-beat.md](speed-beat.md)). Without that, p50 fell from 1.86 to 1.40 and p99 from 4.2 to 3.5, **at the same 0.70 cores**; we think that its timer cost what its batches saved.
It may cost Hot 5% more cores: at 40,000 edits/s on a quiet 32-core machine, this page's first five commits took 3.09-3.26 against 3.03-3.07, with p99 of 26-31 against 30. (The old build's first run fell behind.)
So we let awaited entries gather while there is a backlog (`31630c4`), and at the same time ended the hush of a busy node. Together those took *more*, 2.66-2.74 cores against 2.50-2.57 (again without a first run that fell behind),
so both are undone (`428179d`, `81cbc24`). We did not measure them apart.

### The alarm (`3dd3d44`)

When the nearest site fails, the edits under way are acknowledged by the third, which was gathering them for up to three beats: to be pushed, synced and voted for.
That went on until the third's vote overtook the dead site's. It is 200 ms of a 14 s window, and so it was the p99.

Now a site stops gathering when its quickest witness is three beats overdue. No message is needed, for the third site misses the same witness about when the first such entries reach it.
A false alarm costs a few syncs. None of it bears on safety.

Two other ways were built first, and never landed: sending a beat's messages just after its sync (p99 10.2 through a cut, on a new document, against the alarm's 7.3), and sending every vote at once (not measured).
Each changed the order of two simultaneous answers in one of the simulator's stories. We changed the design, and left the stories alone.

### Growing the table of open files at the start (`429efd3`)

We saw stalls of about 20 ms with no slow turn, sync or collection behind them, when many clients dialled. Linux doubles a process's table of descriptors on demand, and meanwhile no thread of it can open anything.
The node and the load now grow theirs at the start. **We did not measure this by itself**, and a burst of 17 ms remains when a lost site's clients move over.

### Watchers (`9f27eb8`, `edc50da`)

One goroutine now writes to each cohort of 64 in turn (`feed/round.go`), where 64 were woken. It never waits for a socket: what does not fit is kept below TLS (`internal/front/eager`), and that watcher
goes back to its own goroutine until it has caught up. So do HTTP/2 and events over 128 KB. Watchers fell from 12% of the profile to 9%, nearly all of it the kernel's.

**Wrong guess: that this would cure the 5,000.** They added 39 ms before it and 42 after. The slow edits were in the second in which the crowd *connects*, and at the moment when it leaves.
Each new watcher had the replica freeze the text twice, only to learn its version. Without that, and with the table above, they added 4 to 16.

**Part of the rest was the load's** (`8efeb7d`). It started and ended 5,000 goroutines at once, in the process that also holds the proxies, which stalled those for 15 ms.
And the last edits of "alone" were still under way when the crowd came, which raised that p99 and *flattered* the difference. Both are fixed; the nodes see the same connections at the same times.

## What did not help

| option | result |
| --- | --- |
| Writing to an idle link on the sender's goroutine (`aee51b9`, removed in `06a9132`) | 0.85, 0.88, 0.71 cores against 0.86, 0.79, 0.72, and the same latency. 0.02 less on a busy machine |
| Rare collections while over 300 watch (`b746c69`, removed in `ef4333e`) | 5,000 watchers added 2.3-3.5 ms against 2.6-5.7, in six runs each. We removed it as useless on figures from the faulty load; it may help a little, but the target is met without its memory |
| `GOMAXPROCS` 4, and 3 | 0.71 cores against 0.70, and 0.71 against 0.73 |
| 1.5 ms between syncs; between a link's writes; 2 ms for both | 0.68, 0.75 and 0.65 against 0.73, for 3 to 8 ms more at the median (single runs, on a crowded host) |
| A beat of 8 ms and 12 ms between batches | 0.74 against 0.73 (the same host), and visibility is missed |
| Filling the WAL's files beforehand | not built: writing the inode is 6% of the profile 10 s after a start, but under 2% once Pebble reuses its files |

**Wrong guess: that hand-offs between goroutines were the cost.** Those of one event follow each other within microseconds, and seem to share one thread's waking. Removing one changed nothing.

## A slow disk that was not

One run's median was 79 ms *below* the floor: the site with the slow disk was witnessing at full speed. Pebble's `errorfs`, on which our faked disk faults rest, does not wrap a file that is reused,
and under load every WAL file soon is one. Smaller memtables had brought that moment into the run. `c59f47c` covers them too, and both builds in the table's row have that fix.
**Earlier checks of slow, full and failing disks prove less than they seemed to**, for a node that had been under load for over half a minute or so. Two rounds of `verify` with only those faults then kept every promise.

## What remains

**Half a core is missed at the middle site**, and narrowly at the next. Its profile: Go's scheduler 23%, the replica 19%, the WAL's writes and syncs 18%,
links 12%, watchers 9%, edits' HTTP 8%; waking other threads is 9%, within those. Being the nearest witness of a site costs about 0.11 cores, and a nearly idle node took 0.1 on a busy machine.
Each event wakes one thread to handle it and another to look for more work. That is Go's design, and only gathering events, which costs latency, or a thread with its own poller would remove it.

**The measurement's share.** The load is itself 0.3 to 0.6 ms late at p99, and each of the two crossings of a proxy adds a wake-up. Nothing is subtracted.
Through a failure, the slowest edits are now at three moments: the lost site's clients move over; the replica forgets 10 s of receipts in one turn of 13 ms when the site is dropped;
and the returning site loads its snapshot on the cores that all three share here.

Visibility through a failure has no target, and is poor: p99 of 90 to 380 ms for a kill, a pause or a cut, before and after. We did not look into it.
