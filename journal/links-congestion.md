# Links avoid BBR

**The problem.** On one machine, behind delaying proxies, Peak's p99 was floor + 5 ms. The first run on separate machines (real TCP, MTU 1500, standard links) gave
floor + 113 ms at Varnholm and + 73 ms at Kestrel Bay, with an unchanged median. The slow edits came in bursts, many seconds apart.

**First guess:** a checkpoint or the collector. But those would show on one machine too, and Northmoor, with the same load, had a p99 of 4.9 ms.

**The cause.** Those kernels default to BBR, which every ten seconds drains its pipe to measure the round trip: four packets in flight for 200 ms. A link at Peak carries little,
but it has a hundred or more *small* packets in flight, so everything queues behind that probe. A proxy has no congestion control, and hides it.

| congestion control of links | ack p50 / p99 / p99.9 above the floor, Varnholm | Kestrel Bay | Northmoor | ready from an empty disk, under load |
| --- | --- | --- | --- | --- |
| BBR (the system's) | 2.4 / 113 / 168 ms | 2.3 / 73 / 83 | 2.3 / 4.9 / 10.6 | 2.16 s (7.0 MB) |
| CUBIC | 1.9 / 3.4 / 5.4 | 1.9 / 3.3 / 4.7 | 2.0 / 3.5 / 6.6 | 2.06, 2.21, 2.26 s (7.9 MB and a second, smaller document) |

One run of 20-25 s each. Sockets between nodes now choose CUBIC when the default is BBR, or Reno if an unprivileged process may not have CUBIC (not measured).
What it may cost: on a link with steady random loss BBR keeps its rate and CUBIC does not. Snapshots are striped over 32 connections, which softens that.
