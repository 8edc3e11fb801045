# replication-9: two contents under one ID were both applied beside a site that was only slow

Found by an independent check of f9f5be0.

## How it showed
With syncs of 600 ms at the third site, 450 ms more on its links, or a pause of 1 s, two different edits under one ID both got 200.

## Cause
A site showed an edit as soon as it had voted for it, since its author's site had too. So only the third site knew which copy it might have shown. The view change waited 0.9 s for it, and then had to keep both.

No rule for view changes can mend that. Take two runs in which the third site gets one copy, shows it, and pauses before it has sent anything: in one it is A's copy, in the other B's.
A and B cannot tell them apart. They must keep both, or stop the document until it resumes. So the site must not show an edit on its own word.

## Fix
In a view of three, only an entry's own site counts its own vote. The others show the entry on its word, or once both have voted. A promise says how much its maker has counted, and ends its counting of an absent site's votes.
Any two sites then know of every commit, and keep one copy, whether the third is slow or lost. Both are kept only if two sites have restarted.

That made three things needless, and they are gone: the wait for a slow member (which was [known-14](known-14.md)), the record of what had been sent to whom, and the limit on taking entries from a site that has promised.

A site is [no longer free to show either copy](../../decisions/one-trip.md), which has taken away the cost below.

## Tests
`TestOneOfTwoContentsUnderAnIDIsAppliedBesideASlowSite` (the reproduction, unchanged; long). The scenarios `conflict-beside-a-slow-site`, `conflict-lost-site`, `conflict-across-restarts` and `successor-knows-what-it-counted`.
`model/conflicts` searches every state of the rule, and has a counterexample for each part of it.
The liveness runs now fail if two contents are acknowledged, and `verify` excuses that only with faults at two sites. Before, any fault but a drain did.
1,250 new seeds of `TestSeeds` and as many of `TestHealthySitesStayFresh` broke no promise.

## Cost
An acknowledgement is no later. But another site shows an edit only after the round trip of its commit and one more trip, or when the third site's vote reaches it, if that is sooner.
On the standard links that is 120 ms in place of 40 between the nearest two, and little or no more for the furthest. What waits for another site's entry waits that much longer: a fresh read, a transfer of tokens, and each of the two steps of a decision asked at another site than the decider.
Sites send each other a few more small updates. A promise has a new field, and has lost two.

## Tried and failed
Each longer wait for the third site broke promise 6, as the simulator judges it: without a limit 4 of 1,500 seeds stalled, and at 1.8 s 1 of 2,000.

## Independent check
The rule held. It was read against handoffs, late and continued votes, speculation, restarts and disks of format 8. 1,000 new seeds each of `TestSeeds` and the liveness runs passed, as did 200 of the latter with 120 ms on every link.

Its tests had become weaker. Scenarios that let a site show an edit on its own vote no longer reached what they were written for, so six mutants that they had killed survived:
`acknowledge-unvouched`, `any-registration-vouches`, `zombie-acknowledges`, `successor-votes`, `votes-after-promise-unreported` and `bug-reregistered-voter`.
Five are killed again, by `vouch`, `vouch-by-a-successor`, `vouch-at-a-zombie`, `successor-does-not-vote` and `vote-after-promise-conflict`, and the last by `TestAProcessThatIsRegisteredAgainCannotAccountForItsSitesVotes`. `bug-stale-409` again shows the wrong 409 without its rule.
`speculation-other-base` had stopped killing its two mutants for another reason: a stale site now logs nothing, in case it has missed an erasure. It now turns that wait off.

## The model and the mutants, on this rule
All 224 mutants of ddd6c95d were built and given the scenarios, which noticed 135. One is redundant. Of the other 88, a test of its own package or a few seconds of seeds killed 76.
The last twelve have new tests in their own packages. They were not given `make mutants`' 2,000 seeds, so some may have been within its reach.
One was a scenario that had stopped setting up its case: `wake-after-being-dropped` no longer notices `bug-proposal-on-an-old-answer`.

With the rule of [known-22](known-22.md) added, all 23 exhaustive searches of `make model` passed, with 361 million states, and every weakening had its counterexample.
Of its walks, 3,000,000 ordinary ones were taken in place of 10,000,000, and 750,000 of each other kind in place of 2,500,000.
Walk 2199023310064 failed, through a mistake in the model: after a full restore, two of the new incarnations could use an answer that their predecessors had asked for. Rule 3 forbids that, and so did the model after any other restart.
