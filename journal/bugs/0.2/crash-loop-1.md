# crash-loop-1: a site in a crash loop stopped decisions, guarded edits and paid edits at the other two

Found by a tester of the core.

## How it showed
One site's node was killed a few tenths of a second after each start, and started again as soon. Clients used only the two sound sites.
Decisions, `if_unchanged`, budgets, legal holds and the paid edits of a document with a new budget had no success for 14 to 58 s. Free edits went on, and nothing was lost or overspent.
It depends on how far each life gets, so the times that show it differ with the machine's load.

## Cause
Each life answered a probe, so the site was never Down. A member that is heard but not active was dropped only after 20 s, since it is expected to propose a view of its own.
And a life that lasted long enough to do so began those 20 s again, though it died before it became active.

## Fix
A replica counts the incarnations that it has heard at a site since one last did its share. From the third on, it drops that member as soon as a new one answers.
Entering a view clears the reason to drop, but not the count. So each start causes at most one drop, and a slow site that keeps running cannot flap.
A restart, a wipe, and a restart that follows one failed start go as before. No safety rule, message or stored field has changed.

## Test
`TestASiteInACrashLoopIsDropped` and `TestASiteThatDiesWheneverItHasJoinedIsDropped` fail without the fix. Two more in `view/propose_test.go` show that a sound site is not dropped.

On real processes, the longest time in 50 s without a success for some kind of request, with one figure for each run:

| seconds up / down | before | after |
| --- | --- | --- |
| 0.35 / 0.2 | 24, 23 | 7.9, 4.0 |
| 0.3 / 0.1, on an empty disk | 43 | under 3 |
| 0.6 / 0.2, on an empty disk | 29 | 9.4, 4.4 |
| 0.4 / 0.3, two nodes a site | 11 | 4.4 |
| 0.6 / 0.1 | 8.8 | 9.0, under 3 |
| 0.2 / 0.3, the tester's case, which did not show it on that occasion | 4.2 at most, in four runs | under 3 |

## Cost
The start that ends a crash loop may need a second view change. Side by side, six such starts were ready in 0.8 to 1.4 s, against 0.6 to 1.1 s before. The slowest in any run took 1.5 s.

A crash loop still costs pauses of some seconds, since a life that gets far enough is taken back, and one that does its share for a moment clears the count.

## Tried and given up
- **Dropping from the second start.** The pauses were at most 5.4 s. But one failed start is no loop, and it changed the course of the scenario `bug-reregistered-voter`.
- **Clearing the count only for a life of 1.2 s.** Side by side it was no better. It also took two processes that answer in turn for a loop, and changed the course of that scenario and of `probe-revived-registration`.

## The start of a loop

With a seal, each life of the deciding site could propose a view and die before it installed that. Every such view kept it as the decider, and began the wait to drop it anew. In 2 seeds of 800 a guarded edit waited over 4 s, and in a third beside a narrow link.

Now a site whose client has waited a second logs a claim, and the next view gives it the role. 1,600 seeds pass.
A first try needed no entry: it moved the role if the decider had logged no edit while requests waited. But sites can differ on both, after an erasure or in the order of applying, and would then have two deciders.
