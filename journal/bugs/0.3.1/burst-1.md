# burst-1: a burst that 0.3 took whole was partly refused

Found by a tester of K27's fix, which caused it.

## How it showed
Of 40,000 to 48,000 edits that were sent at once to an idle node, 3 to 39% got `overloaded`, in four runs of six on crowded cores. Smaller bursts were all taken, in up to twice the time.

## Causes
- Once the oldest edit had queued for about 1.5 s, the gate began to shed, and so refused the whole queue. Nothing else wanted those turns, and the node then idled.
- The window grew with a rate that is smoothed over a second, and so still counted the idle time before the burst.

## Fix
Shedding begins only while new edits come at least as fast as the node answers. Otherwise an edit may stay for 3 s in a queue that moves.
For the first second in which edits queue, the window goes by what has been acknowledged since they began to.

## What we tried that failed
Counting the young edits in the gate's own queue. Those that had queued for their documents reached the loop's gate already old, so it never shed, and `TestAnOverloadedNodeAcknowledgesAboutWhatItCan` fell to 58%.

## Cost
A node finds out what it can carry by trying, so a burst still ends one or two round trips later than in 0.3. If 0.3 needed over about 3 s of a request's 3.3 for it, its last edits get 503.
A wider first window would hide that, but on a slow node it would hold more than a request's patience of work.

## Tests
`TestABurstThatCanBeAnsweredInTimeIsTakenWhole`.
