# A busy node's feeds go in rounds

Status: in the product. It adds to [one writer for the watchers](one-writer.md).

## The problem

Under Firm, feeds were a quarter of a node at 20,000 edits/s on twelve machines, and little over half of that was the writing. Nearly every document has one watcher at a site.
So the one writer had saved a single waking for each event, and left the feed's own goroutine three: for the change, for the moment at which all feeds write, and after its pause. Each status also made a context and a timer.
Every 10 ms some hundreds of goroutines became ready at once, and took every processor from the edits.

## What was chosen

While a node is busy, a feed with up to four readers lends itself to a **round**: one goroutine that visits up to 256 feeds, at the same moments as they wrote before. So no event waits longer.
A change only puts its feed on the round's list. Statuses are spread evenly over the fifty rounds of a beat.

A feed takes itself back for anything that could hold up the others: over 8 KB of changes, more readers, a broken subscription, a slow disk. Its own goroutine is still there, and all the rare cases stay with it.
A quiet node has no rounds, since its events do not wait for a common moment.

| option | why not |
| --- | --- |
| One round for the whole node | With thousands of feeds it would outlast the scheduler's 10 ms, and then queue behind everything else. |
| The loop writes the events itself | A write is a fifth of a step, and edits would wait for it. |
| Rounds further apart | That is making watchers wait. |

## Figures

In profiles of `bench firm --secure --scale 0.02 --rate 4500` on crowded cores, feeds fell from 12.4% of a node to 5.5%.
On a quiet machine of 32 cores at 25,000 edits/s, two pairs of neighbouring windows of 5 s had 6.0 and 7.1 cores a node with rounds, against 6.3 and 7.3 without. That is within the drift of such a run.

## Made at the same time

- **A busy node no longer pauses for 0.5 ms between syncs.** Its commits go one at a time, so they already gather for as long as the disk takes. No figure was kept for this by itself, and [an earlier trial](scale-tail.md) found no difference. A starved node still pauses.
- **Starting the next commit as the last ends,** without waiting for a cycle, was tried and taken out. It made overlapping cycles commit apart, which their test forbids. Its figures were not kept.
- **A pong** no longer encodes the states that it leaves out. That was not timed.
