# Sending an entry while the local disk syncs it

Status: stands.

**Problem.** An acknowledgement needs two disks. Sending an entry only after the local sync puts the two syncs in series with the round trip,
and the target leaves 5 ms above that round trip for everything.

Peak for 15 s, three alternating runs on a quiet 32-core machine; the worst site, in ms above the floor.

| | after the sync (`fc3ff59`) | in parallel with it (`02f0186`) |
| --- | --- | --- |
| acknowledgement p50 | 3.03 / 3.05 / 2.94 | 2.43 / 2.17 / 2.31 |
| p99 | 6.42 / 6.90 / 6.89 | 5.45 / 4.87 / 5.55 |
| p99.9 | 31.9 / 20.5 / 20.2 | 18.0 / 22.4 / 19.0 |
| visibility p99 | 11.1 / 10.9 / 11.0 | 10.5 / 10.3 / 10.6 |
| cores a node | 1.06 / 1.07 / 1.05 | 1.14 / 1.10 / 1.12 |

**We send in parallel.** It takes about 0.7 ms off the median and 1.4 ms off p99; the ranges of p99.9 overlap. It also hides a slow local disk, up to a round trip.

**The price** is 0.06 cores: the owner sends one more message a batch, to say that it has synced, since a witness may not show the edit before then.
Those messages were later gathered with the rest that no acknowledgement waits for ([speed-beat.md](speed-beat.md)), which only sending in parallel makes possible.
