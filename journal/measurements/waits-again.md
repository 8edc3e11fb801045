# The table of waits, again

An independent rig runs a secure cluster on real packets, with links of 40, 80 and 120 ms each way. Each figure is the longest seconds in which some document took no edit anywhere. It counts the prober's own pace, about 0.4 s.
**Person** means no writes until the missing machine returns. "Before" is release 0.3.1, mostly in one run.

**This is not at Peak.** The load was the rig's probes of 18 documents at each site, and three clusters shared five crowded cores. Rows A to H are one run, and I to M are three. Every run passed the rig's checks of answers, texts and ledgers.

| failure | one node a site: before | now | two or three: before | now |
| --- | --- | --- | --- | --- |
| A. c is long down, and a machine at b reboots | downtime + 1 | downtime + 1.0 | 4 | 3.9 |
| B. The same, 2 to 6 s after c is lost | person | person | person, for its shards | the same |
| C. c is lost while a process at b restarts | downtime + 1 | downtime + 0.8 | 3 | 0.6 |
| D. c is lost during b's planned reboot | person | person | 3 | 0.5 |
| E. b flaps for 30 s, and recovers as c is lost | person | person | person | person |
| E. The same, but b's disk was slow | person | 1.7 | person | not run |
| F. Power cut at two or three sites; all return | 2 more | 1.7 to 2.2 more | 2 more | **2.3 to 2.8 more: worse** |
| G. The same, but one site stays dark | person | person | person | person |
| H. The same, but one machine of nine stays dark | | | person, for a third of the shards and every paid edit | the same |
| I. One disk takes 1 s a sync | guarded 3.5; none at that site | 0.5; guarded 1.1, 2.1, 2.6; at that site 1.2, 2.2, 3.0 | the same | 0.5; guarded 0.9, 2.4, 2.2; at that site 1.0, 3.1, 2.3 |
| I. One disk hangs | the same | 0.5; guarded 1.1, and 1.3 at that site, at worst | 8 at that site | 0.5; guarded 0.9, and 1.4 at that site, at worst |
| J. One disk takes 1 s a sync as c is lost | up to 38 | over 25, 23, over 25 | for good | 5.0, 5.0, 4.9 |
| J. One disk hangs as c is lost | | until it works | | 6.5, 6.9, and once until it worked |
| K. c is 12 MB behind at 5 Mbit/s, and b reboots in 3 s | 22 | 35, 35, 23; since mended: 18, 18, 19, and 22 at worst | not run | not run |
| L. One-way loss on one or two links | guarded 2 | 0.5; guarded 1.9 at worst | the same | 0.5; guarded 1.9 at worst |
| M. 1 to 5% loss, on wide lines | none | 0.7 at worst | none | 0.5 at worst |

Row K counts the reboot. It became worse [with the mends of the links](../decisions/links-on-quic.md#what-it-costs), until [two sites shared out the pastes](../decisions/links-on-quic.md#two-lines-for-one-backlog). Row F's difference is within what crowded cores do, and was not traced.
Row J with one node was timed in parts of 20 and 25 s, so it cannot be told from 38.

## Against the aims

**No edit waits over 2 s while two sound sites are in touch.** That is met in L, in M and for a hung disk, though a single site's guarded edit took up to 2.2 s.
It is missed where syncs slow from 0.2 to 1 s: guarded edits took 2.1 to 2.6 s in four runs of six. That was not traced. It is missed in J, where a neighbour needs about 5 s.

**Every site is fresh within 3 s of a heal.** We timed the healed site's first edit in every document. After one-way loss that took 1.5 to 2.7 s.
A site that was switched on again took 2.0 to 2.7 s, and once 4.2. Under 5% loss it took 2.6 to 4.9 s, which is a miss.
[A later mend](../decisions/links-loss.md#healing-while-packets-are-lost) made that 2.1 to 3.3 s for a site that is switched on, and 2.9 to 6.6 s for one that was cut off for 10 s. It is still a miss.

## The five scripts of the first check

All exit 0, in one run each: a line that was narrow, loss on a thin line, a slow disk beside a sound neighbour, a full copy while a site is away, and the reason that `status` gives.
The slow disk's script first wants an edit to take over 0.9 s, as proof of its set-up. That held this time, but often does not, since the edit now goes to another site.
