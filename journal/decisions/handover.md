# Handing a shard over without a restart

Status: stands.

**The problem.** A shard's new node started a new process, and by rule 5 a new process must meet both other sites. If one of them failed in the 0.4 s before it had promised,
the other two, both healthy, acknowledged nothing on that shard until it was back. [The release's check](../measurements/release-check.md) saw 6.5 s of that (finding 18). A move is our own choice, so it must cost no availability.

| option | why not |
| --- | --- |
| The old replica only stands aside, and comes back if the meeting fails | By then the third site may have promised the successor its seat, and that fences the old one. Taking a seat back would be a new rule, and so would proving that the failed site never finishes that meeting. |
| The old replica votes in the meeting that seats the new one | Four participants, and two voices for one site. And a meeting that fails half-way leaves a seat that neither has met in. |
| A new process that may meet as a pair on its predecessor's word | The same flaw: its first, failed call gives it a seat that is newer than its last install, and the model needs that test (`noseatage`). |
| The process moves, and goes on writing with no meeting | The quickest. But a learner takes entries that a witness must not (`heir-does-not-witness`), and every other thing that a writer keeps in memory would have to move too. |
| **The process moves, and meets before it writes or witnesses** | Chosen. |

The first three were reasoned about, not built.

## Why it is safe

Rule 5 distrusts a restarted replica because it may have forgotten. An heir has not. It takes the old process's ID, card, votes, what it knew to be committed and what it had sent, and only once its own logs
hold all that the old ones held, or a later epoch. The old process has stopped by then, and bequeaths once. So the others see a process that paused, perhaps caught up, and then chose only to second until the next meeting, as it would in a clash.
All of that was allowed already, and **none of the twelve rules changes**. Its seat keeps its age, so a meeting that fails costs it nothing.

The bequest is only in memory. If the old node dies first, or the logs cannot be joined up within 1.2 s, the learner is a new process, as before. The old disk is an old disk like any other;
the heir's first meeting writes the new disk into the seat, so that rule 10 still knows which is which.

## What the checks found

- **Wrong guess: votes and logs are all that it needs.** In 822 random runs the model had a site acknowledge its own entry on the other two's votes, and move. Its heir then let another site claim to be fresh without that entry.
  It now inherits what was known to be committed (story `heir-knows-what-was-committed`).
- **An heir was fenced by its own former name** (seed 1000000000032 at the time). While it waited for its logs to join up, the others had a clash, and seated the learner. A learner's card now names no disk, so nobody calls it (`heir-is-late`).
- One "loss" in the model was the model's: under clock ballots it could give two meetings one ballot, which a digest does not.

- **A move beside a short pause kept two contents under one ID.** A process that had not met could never leave a slow site out, and an heir could. An independent check saw it on real processes;
  an heir now waits for every member that it hears ([more](one-id-one-content.md)). A test of clashes beside both kept both in 10 of 1,500 runs before that, 3 after it and 59dc701, and none after ccea7b7.

## The loser: calling at once

The heir's card has changed, so by rule 3 it probes again before it calls, and its own site answers 503 for one more round trip to the farthest. With links 80 ms slower than standard, on a busy machine,
the longest wait for a moving shard went from 0.78 to 1.19 s. So we had the learner watch its predecessor's card, and use the cards that it had asked for since (bdebf72). The model passed that.
But a site that has promised offers only what is beyond voiding, so, as far as we traced it, a healthy site could no longer fetch the failed site's last entry from the heir. It was stale in 4 of 3,000 vigils, and in none without. Removed in 93bfc2c.

## Evidence

| check | result |
| --- | --- |
| the model, with a handover step: 7 exhaustive bounds (clashes, a bad disk, a zombie, retirement, an old card), 540 million states; 4.05 million random runs | no violation |
| the model, with an heir that forgets its tail, votes, commits, promise or pledge, or with two heirs | each fails |
| a vigil in which another site fails from 0.4 s before a handover to 1 s after | 0 of 4,000 fail; with no heirs, 89 of 500 |
| a power cut every 2 ms of a handover: at another site, the donor, the successor, and three mixes | 3,300 runs, none fails |
| seeds, now with faults aimed at moves | 30,000 pass at 77dcac3, in which an heir met one site alone 6,225 times; and again at 93bfc2c |
| real processes: a site is killed as a drain's first shard moves (`TestHandoverNeedsOnlyOneOtherSite`) | no edit took over 0.6 s in four runs; before, the shards waited for good |
| the first round of seed 615093742, at 77dcac3, on 8 cores where it had had 24 (2.8% steal) | 584,101 edits, none wrong, no stall, no stale read; but 685 answers took over 5 s. The two that we looked at fell in 2 s of hiccups of the machine |

The model's "three that remember keep one content" failed twice, with no handover, on a zombie that was seated again. Such a site does not remember (`bug-reseated-witness`), and that check now says so.
Sixteen new mutants cover the heir, and each is noticed by a story or a seed.

**Left.** If the plan changes back in the very moment of a handover, the new node may have closed its learner, and then starts a new process, as before.
