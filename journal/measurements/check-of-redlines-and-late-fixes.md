# An independent check of quicker redlines, and of six late fixes

On crowded cores, so only answers were judged. No real nodes ran.

## Redlines
The [quicker search](../decisions/quicker-redlines.md) was linked beside that of c50ab937. **They never differed**, in changes or in the steps that were left.

| Compared | How many |
| --- | --- |
| Every two lists of up to 8 tokens of two kinds, whole and cut short | 261,121 |
| Seeded lists and texts, on 12 goroutines: periodic, disjoint, rotated, of lengths about the fronts' bounds, in six scripts, with emoji, marks and invalid bytes | 16,396; 2,003 of them again under the race detector |
| Texts of up to 8 MB, some all alike or past the bound on tokens, at five counts of steps | 9 |
| Splitting into words | every pair of bytes, and every code point |

Pooled fronts were filled with rubbish between searches, and others were left by a deadline part-way. Both fuzz tests passed 90 s (165,000 and 509,000 inputs).
The package's tests noticed a front that is not cleared, and an early exit that is off by one. They missed a wrong bound on plain letters, which `TestPlainLettersEndAWordAsDecodedOnesDo` now finds.

## Fixes
Each was read, and its test failed once the rule was taken out. None loosened an existing test.

| Fix | Judged |
| --- | --- |
| [No pledged incarnation is inherited](../bugs/0.4/hung-host.md) | Sound. It goes by the pledge in memory, which a hung disk cannot hide. A neighbour of release 0.3 still inherits. |
| [Rivals in an override's cost](../decisions/cost-of-an-override.md) | Sound. A neighbour that does not say whom it has heard counts as a rival. |
| A scrub's joined ranges | Sound. Only gaps that no request touches are left out. |
| The cached clock at midnight | Sound. The count rises under the gate's lock, and the cache reads it before the clock. |
| A rejected edit and `seenBy` | Sound. Partitions return for a rejected edit before they touch it. |
| [A stall as a load begins](check-of-the-crew-and-the-store.md) | Safe, but it covers only a gate that has answered next to nothing. |

**A node that was lightly loaded still takes a stall for a flood, if it comes within about 0.3 s of a sudden load.** In the model, 60 edits a second for 2 s became 24,000, and a stall of 1.6 s followed:

| The stall begins after, ms | 0 | 100 | 200 | 400 | 700 |
| --- | --- | --- | --- | --- | --- |
| Refused, % of the run's edits | 41 | 43 | 14 | 0 | 0 |

That is the documented rule, and the refusals are retryable. The gate has then seen nothing that tells this from a flood that has stopped the node, so we left it.
