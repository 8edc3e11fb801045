# Links use Reno

Status: stands.

**The problem.** On one machine, behind delaying proxies, Peak's p99 was floor + 5 ms. The first run on separate machines (real TCP, MTU 1500, standard links) gave
floor + 113 ms at Varnholm and + 73 ms at Kestrel Bay, with an unchanged median. The slow edits came in bursts, many seconds apart.

**First guess:** a checkpoint or the collector. But those would show on one machine too, and Northmoor, with the same load, had a p99 of 4.9 ms.

**The cause.** Those kernels default to BBR, which every ten seconds drains its pipe to measure the round trip: four packets in flight for 200 ms. A link at Peak carries little,
but it has a hundred or more *small* packets in flight, so everything queues behind that probe. A proxy has no congestion control, and hides it.

| congestion control of links | ack p50 / p99 / p99.9 above the floor, Varnholm | Kestrel Bay | Northmoor | ready from an empty disk, under load |
| --- | --- | --- | --- | --- |
| BBR (the system's) | 2.4 / 113 / 168 ms | 2.3 / 73 / 83 | 2.3 / 4.9 / 10.6 | 2.16 s (7.0 MB) |
| CUBIC | 1.9 / 3.4 / 5.4 | 1.9 / 3.3 / 4.7 | 2.0 / 3.5 / 6.6 | 2.06, 2.21, 2.26 s (7.9 MB and a second, smaller document) |

One run of 20-25 s each. 

**Then CUBIC lost too.** An independent check found sites stale for a while after a heal. Tracing a healed 240 ms link showed probes taking 340-520 ms: the new connection's window, counted in packets,
was too small for Peak's many small ones. Under CUBIC (4ec4add) that lasted 2.0 s after the link came up, and under Reno 1.3 s, which is plain slow start (one run each).
We put the difference down to CUBIC's early exit from slow start, but did not confirm that. Reno is also the one algorithm that an unprivileged process may always choose, so sockets between nodes now use it.

What it may cost: on a link with steady random loss BBR keeps its rate and Reno does not. Snapshots are striped over 32 connections, which softens that.
It did cost: [a lossy link is now braided](links-loss.md).
Reno also sends in bursts, so [bulk connections are paced](conflicts.md#pacing-the-copy).

## What must not be on a new link

The same check then saw starts of 3.4 and 5.1 s, in which even idle shards met late. We could not reproduce it under the benchmark's load (1.3-1.5 s in four restarts), so these are fixes by reasoning,
to things that a link in slow start was asked to carry ahead of probes and meetings:

- Answers to fetches went on the trunk up to 256 KB, and were asked for again if they took 700 ms. From 24 KB they now take the lanes.
- A link that comes up delivers a second's pings at once, and each was answered with all 64 statuses. Repeats are now skipped.
  The first version of that also skipped pongs on a healthy, busy link, and could starve shards of probes; a second reader caught it within minutes (8ad2f66).
- A returning site took a member whose probes were late *to it* for a laggard, and met the other without it. An outsider now never pushes out a member that its partner still hears.
