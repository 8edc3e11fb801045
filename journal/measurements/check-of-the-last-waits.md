# An independent check of the last waits

We read four changes against 5579637a, and then made nodes fail under load: [slow disks](../decisions/slow-disks.md#traced-at-peak), [twins](../decisions/links-on-quic.md#two-lines-for-one-backlog) and lossy heals, [leaps](../bugs/0.4/given-up-disks.md), and [warming](../decisions/warming-in-turns.md). All ran on crowded cores, so the times say little.

## Found and mended

**Warming could take acknowledged edits out of a replica's text.** A listing forgot a document that still waited for its turn, and a later edit made a second one of that name. The first was then loaded, got an image, and saved its old record over the newer one.
A listing now keeps such a document (`TestAListedTextThatAwaitsItsTurnLosesNoLaterEdit`). We found it by reading. No run under faults showed it.

## What held

| subject | check | outcome |
| --- | --- | --- |
| warming | `verify` twice, the black-box check twice and the rig of real packets twice, each with two nodes a site that were killed, frozen, drained or lost a disk. One of each came after the last mends. | No wrong answer, double charge or skipped right. The second `verify` had 50 late findings, as a site returned after 81 s on a crowded machine. Its seed gave 260 at 5579637a. |
| slow disks | The five tests in `slow_partner_test.go`, as they were before their change, on the new code | They pass, so the change hides no failure. Its reason holds: the flag alone now starts the handoffs. |
| | Eleven stalls of 0.7 s, beside a second slow disk or a late site. One run of each build. | No shard moved. Guarded edits waited up to 2.3 s, and 1.7 s at 5579637a. |
| | Row J at Peak, with the probes running through Peak's checks | With paid probes, `ledgers differ` by 3 tokens. With free ones it passes. So the probes explain such a failure. The six lost reasons cannot be known. |
| twins | 6 MB on thin lines beside 624dc21e, beside 5579637a, and alone, while a sender died or was cut off, or the receiver was killed | Every paste arrived. |
| | Seconds to copy them after the first sender died, side by side | 7.9, 8.0, 8.9, 10.0, 12.2, 14.3; at 5579637a 6.3, 7.4, 7.6, 10.4, 11.8, 20.4. One other run of the new code took 26.9. |
| `lossy-lapse-1` | Its script, side by side | Both builds passed four times, with no lapse. With six clusters on one core, both failed every time, and far worse. |
| leaps | 3,100 drawn chains of up to four retirements, overrides and returns, in the simulator | Five failed, by a lost answer or a site that had stopped. We replayed four at 5579637a, and they fail there at the same instant. Each restarts a disk that an override had left out, which the manual forbids. |
| | Real processes under load: twice a retirement, an override of a voter, and its return | Writes went on within 1.2 s, and all three sites rejoined. |
| all | Fresh seeds of overrides, old disks, seals, listings, node groups and the time limits; the upgrade from 624dc21e | They pass. |

By reading, the links' change did not cause `lossy-lapse-1`: it can only prolong the time for which a link counts as lossy. We could not reproduce the lapse.

## Left

- Two runs of row J collapsed on starved cores, and Peak's checks failed. In the one with free probes, the pool went on rising after the load had given up, and some 64 edits a site were `applied but not charged`. The rise, of 11,000 tokens, fits requests that arrived after the ledger was read. We did not read it again to prove that.
- No test has an early handoff race a retirement.
- By reading: a twin that is dropped half-way keeps its whole buffer at the receiver for 30 s.
- By reading: a handoff from a slow disk waits for the learner's history, which now yields while any other site's node is late. Row J was not timed with a long history.
