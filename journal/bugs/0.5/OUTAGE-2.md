# OUTAGE-2: a wandering delay slowed copies to 0.15 MB/s

Status: fixed, but for a delay that moves slowly. An independent check of 51d006aa found it on real nodes, behind links whose delay wandered by 30 ms each way.

**The cause.** The window took any delay that lasted a round trip for its own queue, and each cut began from the last. A wander of 5 ms each way was enough to halve the rate. The lab's links had no jitter, so no test saw it.

**The fix.** The window [follows the best recent rate](../../decisions/copies-follow-the-rate.md). The lab has `--jitter`.

**The test** is `TestAWanderingDelayNeitherSlowsCopiesNorHidesTheirQueue`. The old window used 30% of its lines, and this one 93%. On real nodes, the check's refill used 87% of a line of 5 MB/s, for about an eighth.

**The cost.** Beside a copy that fills a line, other messages wait 5 ms all the time, where they waited up to 8 ms some of the time. On a line that wanders, their p99 wait is about the wander's size.
