# One writer for the watchers

Status: in the product. It brings back an idea that [was deleted](../measurements/speed-hacks.md) when batches were 10 ms apart, and it no longer paid.

## The problem

Each batch, and each status, woke a goroutine for every watcher, which then made one write. At Peak the feed and its watchers took 84 of a node's 507 µs an edit. 5,000 idle watchers took 0.46 cores.

## What was chosen

A watcher that keeps up stays parked, and the goroutine that would have woken it writes for it: the feed's own for the first 64, and the groups' for the rest.

**That goroutine must never wait for a client.** Neither TLS nor `net/http` can go on after a short write, so the connection below them keeps what the system will not take (`conns.Socket.Hurry`). The watcher's own goroutine then takes over, with the usual deadline.
It also takes over for anything above 16 KB, which bounds that copy, and for a gap. TLS writes by itself when a client asks for new keys, and may be waiting with its lock held. So a hurried write first tries the connection's lock, and gives way.
Rights are checked before each write, as before.

Watchers of ranges, with cursors, or over HTTP/2 still have their own goroutines write. The first have timers, and the others share their stream or their connection.

Idle feeds beat on a grid of 10 ms, so that many share the waking of one thread. A feed also starts its groups' goroutines only when it has a group, which saves two of five for each watched document.

## Figures

`bench peak --secure`, 8 s, in turn, on five cores of a crowded machine. Its tails are noise, so the last column is the watchers' p99 less the acknowledgements'.

| | the busiest node's cores | seen later by, ms |
| --- | --- | --- |
| a goroutine for each | 0.92, 0.95, 0.96 | 2.8, 1.8, 5.6 |
| one writer | 0.85, 0.86, 0.91 | 2.7, 1.7, 3.1 |
| and a pause of 4 ms, not 5 | 0.83, 0.89, 0.91 | -0.9, 0.7, 0.5 |

The writer saves 7%. The shorter pause cost nothing that we could measure, and is kept.

**Idle watchers are cheaper, but not next to nothing.** With 3,000 watched documents and no edits, a node took 0.34 to 0.38 cores against 0.40 to 0.49, in one run each, of which much is not the watchers'.
A status now costs about 45 µs on this machine, and 20 of them are the system call. So the least for 5,000 is 0.2 cores, unless statuses are rarer.
The contract would allow one a second. We keep two, since clients tell a dead node by its silence.
