# New faults for the check, without changing old seeds

Status: stands.

**The problem.** Version 0.1 passed `quillmesh verify`, and yet a dead node and a crash, two fast clocks, or one hostile client stopped it.
The check never drew these, or excused them as double faults.

**Old seeds.** One more kind in the bag changes every later draw of every seed. The new kinds are therefore drawn only under `--faults extended`,
which is the default when no seed is given. A second random stream would have kept the old draws, but would have put new storms between the old ones, so we did not build it.
A test compares 54,000 storms with the hashes that the same code gave at 834a5a7.

**Excuses.** The judge excuses a site during any fault that touches it, so a new kind can weaken it by accident.

- A double fault is two ordinary faults. It adds a demand: the crashed node must be ready while the first fault goes on. Once it is, the old rule against stalls applies.
- The attack and the holds are kept out of the judge's list of faults, and excuse nothing.
- Two fast clocks excuse a day only as far ahead as they were, and only until 3 s after they are right.

**A wrong guess.** The first version demanded that every day end with nothing held, and seeds 1301 and 1303 failed on dates that only the fast clocks had shown.
That is a [stated limit](pool-clocks.md). The rule now allows, on those dates only, the unsettled reservations that were made around the fault. We judged the same records again, and did not rerun them.

Seed 1305 then sent a revocation to a site that was cut off, and the rule counted its 2 s from the request, when no other node could be reached. It then counted from the 200 in that case. That was too lax, and has been undone: the rule had always allowed until the 200, and [a confirmation now waits](../bugs/0.2/security-2.md) for every node that can still allow anything.
And `dead-and-crash` at first picked any two nodes, which half the time share no shard: version 0.1 passed it. It now picks nodes of the same rank.

**What it catches in 0.1.** `quillmesh verify --binary OLD --seed 1301 --secure --faults attack,holds` found empty holds at midnight and under a released ID,
no list of holds, and three revocations in a row refused with 503.
Seed 1306 with `two-clocks` found its day still ahead, and seed 1307 with `dead-and-crash` a node that waited 18.8 s for the dead one. Both had two nodes a site.
