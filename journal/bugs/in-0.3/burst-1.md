# burst-1: a burst that 0.3 took whole is partly refused

Found by a tester of K27's fix, which caused it.

## How it showed
Of 40,000 to 48,000 edits that were sent at once to an idle node, 3 to 39% got `overloaded`, in four runs of six on crowded cores. Smaller bursts were all taken, in up to twice the time.

## Cause
By reading: the window starts at 2,048 edits a round trip, and grows with a rate that is smoothed over a second.

## Fix
Open. None was tried.

## Cost
None.

## Tests
None.
