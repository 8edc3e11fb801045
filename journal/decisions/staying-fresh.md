# Two healthy sites are never stale

Status: partly replaced: its tests for a slow site, by [three grades](one-view-change-rule.md).

**The problem.** Promise 6 says that two connected sites are not stale. In the independent check, 52 of 80 rounds had a moment when they were, mostly for 1.0 to 1.7 s.
We had patched the cases one at a time, on real clusters, at ten minutes a try, and had added five notions of a site's health without getting there.

**First, a faster way to fail.** The simulator checked safety, and progress in the end, but no time limit during faults. It now keeps a *vigil* (`sim/vigil.go`): real timeouts,
one site or one link in trouble again and again, up to six ID clashes a second, and every few milliseconds a look at the healthy sites. A seed fails at 950 ms of staleness, or 2.8 s without an acknowledgement.
A thousand seeds take ten seconds, and 460 of them failed.

| step | seeds failing, of 1,000 |
| --- | --- |
| as it was | 460 |
| wait for a clash's [arbiter](one-id-one-content.md), which was needed for a right answer | 505 |
| 1. a probe counts during a meeting | 483 |
| 2. staleness waits only for what can have been acknowledged | 82 |
| 3. a frozen site seconds; a watermark for each log | 61 |
| 4. one meeting, whoever calls it | 35 |
| 5. promises are relayed; a site that held up a meeting is left out of the next | 17.5 |
| 6. seconding even against a rival; fetch again after one round trip | 8 |
| 7. entries are relayed across a change of epoch; never call on a card that is being saved | 4.7, none stale |
| 8. refuse to oust a working member; back off by rank after a refusal | 1.4 |
| 9. after a refusal, agree on whom to invite; a relayed link is not a slow site | 0 in 6,000 |

From step 5 on these are rates from 2,000 to 6,000 seeds.

**It is not 0.** Of seeds 1 to 100,000 at fbef5da, 58 fail (`make vigil`): 16 reach 950 ms of staleness, and 42 go 2.8 s without an acknowledgement. Every one has ID clashes, 44 of them six a second; no seed without clashes fails.
Those that we read have a slow or flapping site that each clash must wait for, or a returning site whose calls keep colliding with the others' meetings (seed 13047).

### A second try at the rest

To see more failures for the time spent, we gave every seed six clashes a second and cut the limit on a stall. These are counts under that harsher vigil, on the same seeds before and after.

| change | stall limit, seeds | failing |
| --- | --- | --- |
| a site goes on logging through a clash, so one meeting commits all that gathered while it waited for a card (a549c30) | 2 s, 2,000 | 29 to 17 |
| a meeting that seats a new process is also the same whoever calls: its ballot takes the clock from the cards, not from the caller (d866d3b) | 2 s, 2,000 | 17 to 12 |
| nobody defers by rank (a3be991, taken out in 917ba79: no gain, and three stories are set up by that order) | 1.7 s, 4,000 | 87 to 84 |
| a meeting's time runs from this site's own sync, so a slow disk does not blame the others; and a site does not adopt an epoch that its meeting is about to bypass, which had left it unable to install (0658f62) | 2.5 s, 10,000 | 28 to 16 |
| a refusal says whether it was for the site left out, and backoff grows (not kept) | 2.5 s, 10,000 | 16 to 22 |
| a site says that its disk is slow, and nobody then insists on it (not kept) | 2.5 s, 10,000 | 19 to 23 |

Under the real vigil, which now also gives a returning site 3 s and not 4, seeds 1 to 30,000 went from 20 failures to 14 (at e5c164d), with no starved site among them.
Then [a wrong answer](one-id-one-content.md) made every clash wait for every member, and at a8b4760 **18 fail**. Left to run on, they are stale for at most 1.26 s (three pass 1 s), or acknowledge nothing for at most 4.1 s. All have clashing IDs, and a site that is slow or fails again and again.

What we read of them is mostly a tie. One site gives a slow meeting up at 0.9 s, and calls another, just as its partner completes the first. Its new promise cannot be taken back, so a third meeting is needed, and waits for the slow site again.
We wrote then that any timeout has such a moment, and that was a wrong guess (see below). The wait itself cannot go: if A and B logged the two contents, only C knows which it witnessed, and may have shown. Going on without C at once would keep both, and trade promise 4 for promise 6.

### A third try: make the tie harmless

Three rounds of tuning had tried to make the tie rarer. This time we read nine stale seeds side by side, and seven were one story: the partner *refused* the second call, because rule 7 wants its card unchanged and it had just installed the first meeting.
But the caller would have planned the very same meeting had it seen that install. So a member may now promise all the same (a10746b), and the tie costs one round trip and not a third meeting.

| change, at six clashes a second | stall limit, seeds | failing |
| --- | --- | --- |
| before | 2.8 s, 8,000 | 15 (9 stale) |
| a member may promise after installing the meeting that it was seen in | 2.8 s, 12,000 | 1 (0 stale) |
| do not wait for a member's install before calling (not kept) | 1.8 s, 2,500 | 28 to 30 |
| call on a card that is being saved (not kept) | 1.8 s, 2,500 | 28 to 113 |
| less patience for a card after a failed meeting, alone (not kept) | 1.8 s, 2,500 | 28 to 26 |
| decide whom to leave out *after* the review of whom to shun | 2.2 s, 20 seeds that failed | 20 to 13 |
| and a disk that is still saving after 0.3 s is left out, once a meeting has failed (both 73cc494) | the same | 20 to 9 |

That less patience did nothing was the clue to the second cause: after a failed meeting, the review undid the choice to leave a slow site out before it was ever used.
What is left above 2.2 s is a site that fails twice in a row, each time just as a clash needs its word.

Over 40,000 such seeds, 17 then failed. Four were a site in trouble that ousted a healthy one, whose card was an install behind; two, a slow site that was forgiven because its promise had come at last (both ccea7b7).
That commit also mends a wrong answer that [the handover's test](handover.md) found: a site that was paused for 0.6 s looked slow, was left out after one refusal, and both contents were kept (3 of 3,000 runs; then 0 of 6,000).
It has two guards. The tests need only the one in `defaulters`; the other, `shuns`, closes a way that we found by reading, and no test notices its removal.

Under the real vigil, **8 of seeds 1 to 30,000 fail at cc26f7a**, where 18 did. Left to run on, four of them pass 1 s of staleness (none 1.4 s) or 3 s without an acknowledgement (none 3.5 s). All have clashing IDs.

Rule 7 bears on safety, so the [model](../measurements/fresh-model.md) got the same change. It found no violation in 7.7 million random runs, with 3.5 million such promises, nor in four exhaustive searches of 20 to 60 million states
(a clash; acknowledgements; a bad disk and a zombie; retirement). A second reader found no hole either. Story `meeting-given-up-as-it-ends`.

## What each step is

1. **Our first guess, and it did almost nothing alone.** A probe had counted only while both sites were live in one epoch. It now counts whenever the two could meet as a pair (`roster.MayPair`), which is rule 5's own proof that nothing was committed without one of them.
2. **The real cause.** A site waited to apply everything that either had *witnessed*. In a clash such entries are stuck until a meeting ends, yet nobody has acknowledged them, and the contract's bound is about acknowledged edits.
   An entry's own site acknowledges it only once it knows that it is committed. If any other site must first hear that a second one knows (`vouchedFor`), then for the two probing sites' logs it is enough to wait for what they know to be committed.
   The price: a retry at another site, of an edit only just committed, may wait a round trip. `fresh=true`, and refusals that news could overturn, keep the old rule.
3. The third site's last entries still had to be waited for: it may have acknowledged them and died. If one survivor had witnessed them and the other was frozen by a clash or a promise, they were stuck.
   Now the frozen one *seconds* them. The first witness's promise holds them, so no meeting can cut them.
4. Two sites that see a clash used to defer to each other by rank, and duelled when their views differed. A meeting that seats no new process now has a ballot that is a digest of its content, so two calls are the same meeting, and nobody defers.

Steps 5 to 9 are timeouts and choices that bear only on progress; `health.go` and `calling.go` have them.

## The one that was not the protocol

The worst finding outlived all of this: after a restart and a few short cuts, one site stayed stale for 5 to 8 s. Because it always ended as a cut healed, we had blamed meetings, and had "partly fixed" it there.
The vigil could not reproduce it, which was the clue. A trace of a real run showed fetches that went unanswered by *both* other sites, while small messages passed. A second trace showed the link holding 96 bulk lanes, every one suspect, with 3.5 MB waiting:
each short cut had condemned a set of 32, suspect lanes are kept for 8 s in case they were only slow, and 96 is the most that a link may have. Now the oldest suspect makes way (d7efd87).

## Two later seeds

In each, a healthy site was stale by up to 1.04 s, and said so. No answer was wrong.

| seed | cause | change |
| --- | --- | --- |
| 235, over a handoff | A successor asked for entries from a site that then crashed. It did not serve yet, so it waited 700 ms to ask the other, and its view change waited too. | A replica for which a view waits has the short patience of one that serves. |
| 2285 | A restarted site proposed its return, and one of the others promised 2 ms before their own view change would have ended. | A restarted site lets a view change of two finish, for up to a timeout. |

Waiting for any view change, also one of three, was tried. The scenario `registration-without-install` then failed, and the other two cannot finish such a change alone.

## Not built

- **A witness holds its vote until the owner's has come.** No tail could then be stuck, but every acknowledgement would wait for the slower of two syncs, and that is our main number.
- **Settle a clash without a meeting**, by votes for and against. It helps only when all three sites answer, which was never the problem.

## Tried, and taken out

- **Members do not invite an outsider to their own meetings.** It ended some stalls, but at six clashes a second a returning site never got in.
- **Leave out a site that keeps refusing.** It halved the stalls, and once ousted the healthy site in favour of one with a slow disk. The refusals came from calling on a card that was still being saved (step 7).
- **Less patience for a late card.** One failure in 5,000 became two in 4,000.

## What it broke

The new rule had holes, each a wrong answer, and none reached a release. Seed 9435 found that a process forgot its votes when it adopted an epoch without installing it, which had not mattered while such a process's probes did not count.
An independent reading found that too, and three more that need a zombie or a backfilling site ([the model](../measurements/fresh-model.md)). All but the last are now scenarios.
