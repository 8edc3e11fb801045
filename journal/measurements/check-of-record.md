# An independent check of the fence, timelines and format 13

Status: a record of one build.

The build was 39ea3ad3, on four crowded cores. So answers were judged, and not times. [The bugs that it found](../bugs/0.4/given-up-disks.md) have their own entry.

## The promises, under faults

[Checking](../../docs/checking.md) lists what promises 1 to 6 say of edits, reads and the pool, with the rule that judges each. We read it against the contract's first part, and ran `verify --secure --late-ok` on new seeds.

| seed | nodes a site | rounds of a minute | faults | edits acknowledged | |
| --- | --- | --- | --- | --- | --- |
| 735877140 | 1 | 3 | 23 | 22,871 | every promise held |
| 603207362 | 2 | 3 | 22 | 23,285 | every promise held |
| 152993878, after the fixes | 1 | 2 | 29 | 8,703 | every promise held |
| 274002708, after the fixes | 2 | 2 | 19 | 9,800 | every promise held |

A build that counts a site's own vote as two was caught in 25 s, with 7,014 wrong answers.

## left-seal-1

The gate's script, its control and its fast clock all pass. So do a slow clock on either machine, B and C exchanged under a fast clock, two nodes a site, and B on 0.3.1.
With C on 0.3.1 and a fast clock, no answer was wrong, but all three still waited 50 s after the heal. That is `fast-disk-1`.

**The fence stopped no healthy node.** We put load on a clean restart, a crash, a reboot, a retirement, restarts beside it, the return, and a crash of all.
Single nodes and groups behaved as 0.3.1 does at each step, and so did a mixed cluster. None was fenced, none set a disk aside, and each acknowledged edit was there once.

The simulator ran the same 1,718 fresh seeds on both builds, 524 of them with seals. Each fenced the same 4 processes. Seven runs ended at another time, three later and four sooner. One seed failed on both, and is in the bugs' entry.

## Format 13

| | |
| --- | --- |
| founding, with four rounds of kills | 4 of 4 ended at 13 |
| the same, with one founder on 0.3.1, also as a group's second node | 5 of 5 ended at 12 |
| a blank new node beside two old ones, beside two new ones at 12, and three of them while their old neighbours were down | stayed at 12 |
| back to 0.3.1 after four raced formattings, replies that reopen, and a full restore | seven kinds of read, and the pool, were the same at old and new nodes |
| 0.3.1 after `finish-upgrade`: on its own disk, a backup of format 12, and a blank disk | it exits and names both formats; nothing was lost |
| full backups of 12 restored by each build, and of 13 by the new | the same answers; 0.3.1 refuses one of 13, and says why |

These ran without security, so no walls or shares went through a downgrade.

**The upgrade test's excuse is fair.** It covers one error, from a node of 0.3.1 only, which that release gives whichever build its neighbours run. The wall must still be confirmed on a retry, and bind at every node.
It is a little wider than the manual's sentence, since it does not ask that another node be stopping. Its log line now names the step.

## Changed tests

`nofence` and `noregistrations` now also take out the new rule, as they must to remain unfenced. `go-back` has gained an option. The mark on `disks-10` became a limit's, with the same symptom. The tests of turning a format on now start from the real release, and keep each assertion. None is less strict.
