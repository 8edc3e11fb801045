# Meetings: the design's rules, with fewer round trips

Status: partly replaced: who proposes a view, by [one rule](one-view-change-rule.md); the last pause, by [speculative entries](no-pause.md).

The twelve rules of the starting design were model-checked, and we kept all of them. What we changed is how the messages flow,
because a meeting is on two critical paths: the 3 s in which a restarted site must be ready, and the pause that others see.

## No look: the card rides on the probe

Rule 3 has the caller fetch the others' cards. That is a round trip (240 ms for the farthest site) before anything happens.
But every replica is probed ten times a second anyway, for staleness. So a probe's answer carries the card, and a caller may use any
card whose probe *left after its own card last changed*. The model allows exactly that (its `cachedcards` weakening is the case where
it does not hold), and the promise still fails if the card has changed since. Two message types went away.

## No install message: everybody computes the epoch

In the design the caller gathers promises and then tells each participant what to install. Worked out on the standard links, with
Northmoor calling, Varnholm stops at 120 ms and hears the install at 360: a pause of 240 ms. Instead each participant sends its promise to every
other, and the epoch is a pure function of the promises. Varnholm then has all three at 120 ms, installs, and hears Kestrel Bay's install at 200:
a pause of 80 ms, one round trip to the *nearest* site, however far away the caller is. Promises carry vectors, not entries: the entries are already on their way.
They are passed on, too, so two sites can finish a meeting whose caller has died. We later [removed that last pause](no-pause.md).

## One way to change epoch

The design has install, and separately catch-up from an open epoch. We have one operation, `adopt`: cut the logs to what is certainly part of the
later epoch, add the missing entries, and write that atomically. It is an install only if the process is promised to that ballot.
It may adopt an epoch that is not yet open, which the model did not try. The argument is Paxos's: any epoch that was computed from a full set of promises
holds everything committed before it, so a disk that holds it cannot mislead a later meeting; and an adopter has no vote. The simulator checks this at every install.

## Clashes stop all witnessing, not one log's

Two contents under one ID are settled by a meeting. The first plan stalled only the offending log, and had to remember which copy had come first, even across a snapshot.
A meeting follows at once anyway, so a replica that sees a clash now simply stops witnessing. One flag replaced that bookkeeping.

The design keeps both copies if an absent site *might* have witnessed them. Read literally, that keeps both for as long as a dead site is not yet dropped (10 s).
So a promise also says the most that its process ever sent to each site, and nothing is pushed to a silent site. A site that was never sent an entry did not witness it.

A clash pauses its shard, so it must not wait for a dead site. An independent check, which sends a clash about once a second, saw two healthy sites stall for 2 s
when one coincided with the third's failure: the meeting had invited a site that was not yet known to be silent. A site whose probes are 400 ms late is now left out.

## Lost disks are recognised by name

Rule 10 refuses two blank disks beside one full one. With node groups, a blank replica copies the shard *before* it meets, and a node may come back with a copy from
before a move; neither looks blank. So each copy has a random disk ID, which the seat records, and a disk counts as lost if it has never installed an epoch or is not the seated one.
Wrong guess: we drew the ID at start and saved it with the first promise. A crash during the founding then left two seats naming IDs that no disk had, and the cluster
waited for an operator (seed 4485 at the time). The ID is now synced before the card is shown to anyone.

## Dropping a site

Losing a site needs no meeting. We drop it after 10 s, or after 1.2 s if its tokens are wanted. A site counts as absent if it is silent, but also if it is heard and
not keeping up, which covers a slow or full disk. An override records where it cut the logs, so that a disk from the history that was given up refuses to start instead of diverging in silence.

## Two late finds

- **A lost disk that was not lost.** A meeting that came to nothing had seated a dead zombie's disk; when another site was then wiped, the shard counted two lost disks and waited for an operator
  (seed 140906, the one failure in over 140,000 seeds). A disk that installed the newest epoch now never counts as lost. The price: with two bad disks, beyond the stated limits, we notice one case fewer.
  That was too narrow: seed 151307 had the same failed meeting, but the good disk had since been left out of an epoch. Each epoch now records the last disk from which each site took part,
  and that one does not count as lost (the story `bug-seat-came-to-nothing`). Our first version of this (3feb577) went too far: an independent reading showed it meeting, and losing an edit,
  with two bad disks that we used to notice (`old-disk-beside-an-empty-one`). It now applies only if a later epoch passed the other disk over. Where we cannot tell, we wait.
- **Giving up too soon.** Leaving out a site whose probes are late backfired when it was only the link between two sites that had failed: each gave the other up, and they duelled over the third for about 2 s
  (an independent check saw 5 s). A site that the third still hears well is now waited for. We also tried passing on each promise as it arrives; it changed how several scenarios set up, and was left out.
