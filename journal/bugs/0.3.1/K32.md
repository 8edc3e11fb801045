# K32: a shard was once stale for 3.3 s after overlapping faults

**Open, and not reproduced.** It has no test. It was [seen once](../../measurements/late-answers.md#the-seeds-again), on an earlier build, and its cause is not known.

The link between two sites was cut, and the third site's links were slowed by 1.4 s before it was killed, all within 2.2 s. We played those faults again at random moments, under load, and timed the last stale read after the cut had healed.

| where | trials | worst |
| --- | --- | --- |
| the simulator, with a plain cut | 600 of one shard | 1.96 s; no other was over 1.5 |
| the simulator, with the cut link relayed by the site that is killed | 300 of one shard | under 1 s |
| real processes on six cores, with all three kinds of cut | 15 of 64 shards | 1.6 s; the others under 1 |

None broke the 3 s. That does not show that it is gone: the first case was one shard in a long run, with a heavier load.
