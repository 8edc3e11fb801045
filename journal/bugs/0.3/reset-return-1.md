# reset-return-1: a copy took a busy processor for a full line

## How it showed
Once copies were [paced](../../decisions/paced-copies.md), `TestAResetDuringAReturnCostsLittle` took 4.5 s against its 3, on a link with no limit. It was marked as an open bug for a while.
The mark left its limit and load alone, but let a late return pass.

## Cause
The reset had little to do with it. A node that has just started is busy, and in a traced return of 4.9 s it answered its first probes 8 to 31 ms late. One round trip of that counted as a queue.
The donor concluded that the line carried 3 MB/s, and near that rate its window grew by under 2% a round trip. It needed 3.6 s to find out that it was wrong, with 20 MB waiting.
Later returns were in time because they found the window already open.

## Fix
Until its first cut, a window only grows, and so would a queue of its making. So until then:
- A delay that falls from one probe to the next has another cause. Three times that fall is tolerated.
- A delay that lasts for a round trip without trebling is not the queue of a window that doubles. It is learned as noise.

Neither excuses more than half a round trip. After a cut, the window grows by what is tolerated, where it grew by a fixed 3 ms.

## The options
Each was played on the simulated line, with the delays of that trace from every fifth starting point. The first queue is that of one sender at 5 MB/s.

| rule | 16 MB: median, p90 and worst, s | with three times the delays | first queue, ms: quiet; with those delays | the tests of a settled line |
| --- | --- | --- | --- | --- |
| as it was | 1.5, 6.2, 9.8 | 5.8, 16, 20 | 179; 151 | pass |
| tolerate a quarter of the round trip while doubling | 1.0, 1.1, 1.2 | 1.3, 7.8, 15 | 329 | fail |
| make no cut for under half a round trip while doubling | 1.2, 1.4, 1.8 | 1.5, 11, 20 | 179 | fail |
| grow by a quarter until a second cut | 1.5, 3.5, 9.8 | 3.5, 12, 20 | 179 | fail |
| tolerate falls after the first cut too | 1.1, 1.2, 3.4 | 1.2, 1.6, 5.2 | 179; 326, for three times as long | fail |
| only the growth after a cut | 1.5, 5.7, 7.3 | 4.7, 10, 17 | 179; 151 | pass |
| that, and delays that do not treble | 1.3, 3.0, 5.8 | 1.8, 6.4, 9.9 | 179; 157 | pass |
| only the falls | 1.0, 1.1, 1.2 | 1.2, 2.6, 18 | 179; 326 | pass |
| **all three** | 1.0, 1.1, 1.2 | 1.2, 2.4, 6.5 | 179; 326 | pass |

## Tests
`TestABusyReceiverIsNotTakenForAFullLine` failed 175 of its 200 seeds before, and 16 with all but the rule on trebling.
In the long test's first run with the fix, on four cores, its five returns took 2.2, 1.6, 1.4, 1.8 and 2.1 s.

## Cost
On a narrow line to a busy node, the queue with which a copy begins is about twice as long.

## Left
On a machine so crowded that the test's load took twice its usual time, the site once had too few chunks on order after 5 s for the test to reset it.
Its log shows that it was still getting snapshots, and it orders few chunks until it has them all. Snapshots share the window, so the cause may be the same, but that run has no trace.

With the whole cluster on one core, that did not recur, but the 3 s are still missed. Four returns took 6.8, 2.9, 2.7 and 2.6 s before the fix, and 4.0, 3.9, 3.3 and 2.2 after it.
