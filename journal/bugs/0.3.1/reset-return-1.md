# reset-return-1: a receiver on one core was taken for a full line

**Fixed on the simulated line.** Known from [an earlier entry](../0.3/reset-return-1.md#left). The cluster was not run on one core again.

## Cause
Until a window's first cut, a delay counted as a queue if it had trebled or passed half a round trip. A busy processor does both.

## Fix
A window that only grows makes no delay that falls. Once delays have fallen, one counts only if it lasts, and is as long as the queue of one doubling: a round trip.

| of 1,000 seeds, 16 MB | over 3 s | worst, s | longest first queue at 5 MB/s, ms |
| --- | --- | --- | --- |
| before | 72 | 48 | 382 |
| only the longer bound | 3 | 7.9 | 421 |
| keep the tolerance after a cut (fails two tests of a settled line) | 58 | 38 | 382 |
| **as it is now** | 0 | 2.0 | 421 |

## Cost and limit
That longer first queue, beside a busy receiver. One whose delays pass a whole round trip still looks like a full line: with twice these delays, 163 seeds are late, for 750.

## Test
`TestAReceiverOnOneCoreIsNotTakenForAFullLine`.
