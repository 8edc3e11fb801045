# A suggestion watches its own place

Status: stands.

## The problem

An [acceptance](acceptances.md) must conflict as the same edit would on its author's base. Once that base had expired, the history named the rivals, and it knows only where an edit took effect.
In 10,000 dense histories it differed from a merge in 69: it missed 22 meetings, and named 27 innocents. It also passed over an undo, an edit beside a Word change that left no trace, and, while it was rebuilt, edits within the words that cancelled out.

## Options

The first three were only reasoned about.

| | verdict |
| --- | --- |
| The index keeps each raced patch's span, as offsets | It would miss nothing, but name more innocents. Where neighbours have been deleted, two spans have the same offsets whether or not they touch. Nearly every edit is raced, so each would cost the index two more look-ups. |
| The index also says which edit deleted each such neighbour | Exact, but the reader must rebuild the order of the deleted characters, and the indexer needs versions that may have expired. It still knows nothing while it is rebuilt. |
| Replay the text wherever the index is in doubt | Seconds for each doubt, and a busy clause has hundreds. |
| **The text keeps what it is about to forget** | Chosen. The merge's own marks give the answer, merging an edit does no more work, and an accept needs no history. |

## The design

Each patch of a suggestion leaves a lookout: two pins at the ends of its span. Before a sweep drops any marks, a survey compares them with the lookouts, in steps, on a frozen copy.
A lookout remembers its latest 20 rivals, and the two that reach furthest. The sweep keeps a relic of each: its ends and its words, once, however many lookouts name it.
The deciding site makes the same survey for one suggestion, and states the result in the acceptance. So sites need not agree on when they swept.

A lookout must remember, and a survey must look at unsettled marks too. A purge brings deleted neighbours to one slot, after which nothing says whether two spans had touched.

The author's own edit is a rival only if [both replace a same character](../bugs/0.3/own-rival-1.md). So a survey also notes which characters in a lookout's span are not its own.

An accept no longer carries a version at which the history was read, so it cannot lapse when that expires. The simulator had excused such a lapse, and two kinds of unlisted pair (`liesBeyond`, `isKeptApart`). All three excuses have gone.

## Cost

One run of 150,000 edits in 3 MB, with a window of 50,000, on a busy machine. A tenth of the edits fall in one clause.

| waiting patches | sweeping, µs an edit | weight, MB | one survey for an acceptance, ms |
| --- | --- | --- | --- |
| none | 1.7 | 13 | |
| 5,000, spread out | 7.8 | 18 | 0.6 |
| 5,000, in that clause | 12 | 17 | 2.1 |
| 50,000, spread out | 25 | 57 | 1.7 |

An acceptance first surveyed the whole text, which took 12, 6 and 53 ms on the loop. It now begins with the lookout's own leaves, and widens only while a rival's end is missing.

## What is still not as in a merge

- A suggestion from before format 12 has no lookouts, and still goes by the history. It now always waits for that, and says that its rivals are unknown if the history has a hole.
  After a race it [misses no rival, but may name more](../bugs/0.3/old-suggestion-1.md).
  So it may if [the first or last of its words was typed back](../bugs/0.3/own-rival-2.md). If they were pasted back with their neighbours, the rivals before that are unknown, and it says so.
- If a rival had deleted a character already, the author's own replacement of it may go unnamed. Those two have a conflict of their own, and the rival is named.
- An edit that arrives after the acceptance meets it between its nearest neighbours that are still there. That misses nothing, but can take in an edit at the same offset beyond a deleted neighbour. The two then touch in the text, and neither author had seen the other's.

## Checks

`TestALookoutMeetsWhatAMergeOnItsBaseWould` races one author, and then three, within 14 characters, with retries, partial sweeps, cold windows and restarts.
After each of 80 steps it compares every lookout's rivals and range with the merge's own search in a text that forgets nothing.

## From the work that was held back

These lines were written for [that patch](held-back.md), and describe it, not the product.

A survey then still sorted and named every mark in a leaf that had a lookout, and compared each of a clause's lookouts with all of that clause's patches.
It now takes only the marks that touch a lookout, and drops each patch once the lookouts have passed its end. These are three alternating runs of `BenchmarkSweepingWithLookouts`, on a busy machine.

| sweeping, µs an edit | before | after |
| --- | --- | --- |
| none | 1.4, 1.8, 1.7 | 1.7, 1.7, 1.7 |
| 5,000, spread out | 7.5, 8.2, 8.0 | 5.3, 4.6, 5.3 |
| 5,000, in that clause | 14.7, 13.2, 12.5 | 5.4, 5.2, 5.1 |

Two other searches failed in that clause. Stopping at the twentieth rival took 12 µs, since a lookout whose words are gone has few recent ones. Bisecting by the furthest end so far took 8.7, since a few early spans cover nearly everything.
