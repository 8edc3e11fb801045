# F2, F3 and L8: returns that are late on crowded cores

**No fault was found.** Known from [runs of the tests](../../decisions/test-queue.md).

## How it showed
`TestALostSnapshotIsSentAgainInTime` once took 6.5 s against its 3, and views went on changing meanwhile. `TestAResetDuringAReturnCostsLittle` fails on one core.

## Cause
We ran two clusters of the first test on one core. Of 16 returns, 13 were late, by up to 6.6 s in all. In the two whose logs we read, each shard changed its view once, within 3 s of the reset.
Two more were traced. The returning node got a steady sixth of the core throughout, and was identical once it had used 1.0 s of it, which was after 6 s. Our polling is part of that second. It never waited for a timer.
So that return needs about half a core. The views that went on changing did not recur, and are not explained.

The second test took 3.4 s on two cores, in one run that was not traced.

## What was done
Nothing. The runner gives these tests eight and four cores of their own.
