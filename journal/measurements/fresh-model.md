# An independent check of staying fresh

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**The problem.** [Staying fresh](../decisions/staying-fresh.md) and [bequests](../decisions/one-id-one-content.md) weakened five rules that safety rests on. Someone who had not written them read them, modelled them, and took each out again.

## What was modelled

We added about 320 lines to a copy of the design's model. Holding an entry, voting for it and knowing that it is committed became three steps. New too: two contents under one ID and their voiding,
carrying on, seconding, echoes, acknowledgements at the first instant that they are allowed, probes whose answers are old, and ballots that follow neither a clock nor their caller.
Two calls with one digest are one call and a promise, which the model already had. It checks that no committed entry is cut or voided, that a probe misses no committed entry for a fresh read
and no acknowledged one for staleness, and that three sites that remember keep one content.

**Not modelled:** drafts, snapshots, the archive, bequests, overrides, and the history that `tallySince` keeps. A site that is absent or restarted is taken to have witnessed anything.

| run, on the rules as of f88245e | result |
| --- | --- |
| exhaustive, with a clash: 2 writes, 2 meetings, a catch-up | 15.3 million states, no violation |
| the same: 3 writes, a meeting | 20.3 million, none |
| the same: 2 writes, a meeting, 2 restarts, a bad disk, a zombie | 28.4 million, none |
| exhaustive, with acknowledgements: a write, 3 meetings, a catch-up | 25.0 million, none |
| the same: 2 meetings, a catch-up, an old answer | 43.1 million, none |
| the same: 2 meetings, a catch-up, a bad disk, a zombie | 17.6 million, none |
| the same: 2 meetings and a bad disk, while retiring; and once retired, with a zombie | 3.2 and 3.3 million, none |
| random, with all of that | 7.3 million runs, none; 394,000 more that also check for progress |
| second what nobody witnessed, or without its witness in the meeting; void unless two sites voted | each loses a committed entry |
| probe without the seat, its age or the pledge; cut the newer tally; forget votes at a catch-up | in each a fresh read misses an entry |
| no echo; any seat's echo; a zombie acknowledges; trust a restarted peer; no third tail; no begin entries | each understates staleness |
| second after two promises | no violation in 684,000 runs: that limit seems to be only caution |

## Findings

1. **A meeting voided an edit that had been shown** (f88245e; older than these changes). A process that was seated again, and installed an old meeting meanwhile, was believed when it said that its site had not voted.
   It needs a zombie and a clash. The model hit it after 776,000 random runs, and not in 2.3 million more with the bug put back, so random runs prove little at this depth. Story `bug-reseated-witness`.
2. **A process forgot its votes at a catch-up**, so a fresh read missed an edit (595835a). A seed found it as we did.
3. **An echo counted from a successor that was only promised its seat**, and **a zombie that had caught up acknowledged a retry** (e89de5e). Both understated staleness.
   Now only a process that installed its epoch vouches. Stories `vouch-by-a-successor` and `vouch-at-a-zombie`.
4. A peer that was not yet sound had what it knew *replaced* by what it had witnessed, which can be less (e89de5e). We could build no story in which that mattered.

**A wrong guess.** The model first showed staleness understated when a zombie learns that an epoch has opened before the probing sites do. Counting every epoch's start as known cured that, and failed 2 vigils in 2,000 that had passed.
But the story would not break the real code: a site waits for the third's *begin entry*, which follows the start. With begin entries in the model the violation went. So staleness rests on them, though they were made for drafts.

**Left open, by reading only; both bear on `staleness_ms` alone.** A retry of an archived ID is acknowledged without `vouchedFor`: some other site has then witnessed a later entry, but after enough lost messages may not know that either is committed.
And echoes of entries that an override gave up are not forgotten.

*Afterwards.* The second is mended in fbef5da. The first we believe to be no gap, by argument alone: an ID is archived only once every other member's log, or the acknowledging site's own, has a committed entry that saw it.
A site is fresh only when it has that later entry, which it cannot apply without the first.

## The simulator

It now holds every claim of freshness against the acknowledgements as it is made, not only at reads, and demands that a fresh read include all that any site has *shown*. Seeds 1 to 2,000 pass at 277a95e.
Six mutants had broken no promise in 500 seeds and all the stories, and three more only in a seed. None was redundant but `zombie-vouches`, whose rule finding 3 replaced.

| without | now breaks a promise in |
| --- | --- |
| second-without-its-witness | second-needs-its-witness |
| fresh-by-a-restarted-peer | probe-restarted-owner |
| probe-an-unseated-peer | probe-revived-seat |
| bequest-of-any-epoch | bequest-of-a-later-epoch |
| snapshot-goes-back | snapshot-concurrent |
| fresh-without-third-tail, probenoowntail, probenopeertail | probe-third-tail |
| any-seat-vouches, zombie-acknowledges (new) | vouch-by-a-successor, vouch-at-a-zombie |
