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

Row K counts the reboot. It became worse [with the mends of the links](../decisions/links-on-quic.md#what-it-costs), until [two sites shared out the pastes](../decisions/links-on-quic.md#two-lines-for-one-backlog). Row F's difference is within what crowded cores do.
Row J with one node was timed in parts of 20 and 25 s, so it cannot be told from 38.

## Rows F, I and J at Peak

The rows above are from before [these were traced](../decisions/slow-disks.md#traced-at-peak). Here the rig also carried Peak, from a machine with no delay to any site. Peak's contract lay on the faulty disk.
Each cluster had five cores of a quiet machine, with six clusters at once. The two builds took turns, three times. In two runs of the earlier build and one of the later, the host kept the cores waiting for 23 to 69 s in all.
A figure is the longest seconds in which some probed document took no edit of any one kind, anywhere. In brackets is the same for a single site that stays on. Both count the prober's pace.

| failure | nodes a site | 5579637a | now |
| --- | --- | --- | --- |
| I. Syncs take 0.2 s | 1 | 1.3, 1.3, 1.3 (1.9, 2.1, 1.7) | 1.1, 1.5, 1.2 (1.5, 1.8, 1.7) |
| | 2 | 1.0, 1.2, 1.4 (1.5, 2.0, 1.6) | 1.1, 1.4, 1.2 (1.7, 1.6, 1.7) |
| I. They slow to 1 s | 1 | 2.3, 3.4, 1.4 (2.4, 3.7, 2.6) | 1.0, 0.8, 0.8 (1.2, 1.3, 1.2) |
| | 2 | 0.9, 1.1, 0.9 (1.0, 1.4, 1.3) | 0.9, 1.0, 0.9 (1.4, 1.4, 1.2) |
| J. 1 s a sync as c is lost | 1 | 12.4, 9.2, 13.9 (12.9, 18.1, 18.0), and some still waited after 20 s | **10.4, 13.1, 9.1** (12.1, 13.2, 9.4) |
| | 2 | 5.4, 5.6, 5.3 (5.6, 5.9, 5.4) | 2.0, 2.0, **2.2** (2.2, 2.1, 2.3) |
| J. A disk hangs as c is lost | 2 | 8.4, 7.8, 6.8 (8.6, 8.5, 7.0) | **2.6, 2.8, 2.6** (3.0, 3.5, 2.9) |
| F. Two sites return | 2 | 2.3, 2.2, 2.1 (3.0, 3.0, 3.2) | 2.1, 2.5, 2.0 (2.8, 3.5, 2.6) |
| F. All three return | 2 | 3.4, 2.9, 2.8 (3.7, 4.0, 3.8) | 2.5, 2.6, 2.8 (3.1, 3.3, 3.2) |

Row I now meets the aim, and J misses it. In J with two nodes a site, Peak's own edits took 2.5 to 3.1 s at the 99.9th percentile, where they took 7.1 to 14.5. With one node they took 22 to 25 s, with their retries, where they took 27 to 29.

The rig's checks of answers, texts and ledgers passed in all 36 runs. Peak's own checks failed in six runs of J, four of the earlier build and two of the later, and the reasons were not kept.
Those checks compare the sites' ledgers, which the rig's probes may still be charging. That was the reason in both runs that failed so on another machine: the sums differed by a few probes' charges, and agreed once those had stopped.
There, on four crowded cores, J with two nodes a site took 2.3 and 2.8 s. With a hung disk it took 3.9 and 3.6 s, before the copies ceased to wait for their texts to load.

**Row F had not got worse.** With the probes alone, one cluster at a time, 0.3.1 and 5579637a took turns. After two sites returned they took 1.8, 1.9, 1.7 and 1.7, 1.8, 1.7 s. After all three they took 2.2, 2.0, 2.0 and 2.1, 1.9, 1.9 s.
In a traced run on crowded cores, the links were up about 1 s after the start, and the view came 0.6 s later.

## Against the aims

**No edit waits over 2 s while two sound sites are in touch.** That is met in L, in M and for a hung disk, though a single site's guarded edit took up to 2.2 s.
It is now met in I too. It is missed in J, where a neighbour needs 2 to 3 s.

**Every site is fresh within 3 s of a heal.** We timed the healed site's first edit in every document. After one-way loss that took 1.5 to 2.7 s.
A site that was switched on again took 2.0 to 2.7 s, and once 4.2. Under 5% loss it took 2.6 to 4.9 s, which is a miss.
[A later mend](../decisions/links-loss.md#healing-while-packets-are-lost) made that 2.1 to 3.3 s for a site that is switched on, and 2.9 to 6.6 s for one that was cut off for 10 s. It is still a miss.

## The five scripts of the first check

All exit 0, in one run each: a line that was narrow, loss on a thin line, a slow disk beside a sound neighbour, a full copy while a site is away, and the reason that `status` gives.
The slow disk's script first wants an edit to take over 0.9 s, as proof of its set-up. That held this time, but often does not, since the edit now goes to another site.
