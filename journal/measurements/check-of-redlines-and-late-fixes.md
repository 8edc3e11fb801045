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

## The last changes
A second check read these. It ran only what the table says that it ran.

| Change | Judged |
| --- | --- |
| A blank node waits before it calls a provider | Sound, but it has no test. At format 12, a node that is not ready now wants a current list too. `policy/offer.go` and `policy/setting.go` still go by a blank node's format. |
| A slow disk turns edits away later | Safe. On real nodes, edits waited out stalls of 0.6 and 0.8 s. Beside a hung disk three were acknowledged in 0.97 to 0.98 s, each applied once. |
| A ledger row's time, in two tests | As strict. Every other field is still compared whole. The time's value is not checked. |
| `move-beside-a-retired-site` | As strict. The edit is still refused, and the audit is the same. |
| A longer route is no queue | Sound. A line whose queue never empties may now keep its copies up to 60 ms of delay, where it was 20. |
| The simulator's `mayHaveErasedAhead` | Stricter. A stop that it used to mend now fails the seed. It asks whether any replica of the process erased on hearsay, not the one that stopped. |
| Events in the test of a restricted matter | Stricter than the form that it replaced. |
| The formats of entries | Stricter than the form that it replaced, and as strict as before events. |
| Places under faults | Sound. Each fresh read must give exactly the furthest version. Its choices have no seed, and it does not count the marks made during each fault. |
| A footprint without its patch's record | Sound. Such patches come first in a pile, and a search stops before them. |
| An image's chunks are used only once written | Sound. Both encoders reach `end`, and a failed write or commit tells the text nothing. |
| Formatting voids an inquiry's answer | Sound. The edit then waits for the text, and does not inquire again. |

**The slow disk's wait has a price, and no test.** An edit under way at a hung disk waits half a second longer, so the [figures at the slow site](../decisions/slow-disks.md) are older than the rule.
The sixth check comes 0.9 to 1 s into a stall, so only one of under 0.9 s is sure to pass. The tests of slow disks send their edits once the node has stood aside.

**The mutant `successor-forgets-pledge` had become equivalent,** since only an incarnation with no pledge is inherited. `successor-of-a-pledged-incarnation` takes out that rule instead.
`move-beside-a-retired-site` notices it, and all four seeds of `TestANeighbourOfAHungHostIsNoPartnerUntilItIsAttested` lose committed edits.

**Four real-process tests of slow and hung disks passed, and one failed:** `TestASiteWhoseLoopHangsOnItsDiskIsDropped/hung_disk`. It also failed at f424eda75, before the longer wait.
It wants one of 400 reads at the hung node to fail, as proof that the loop hangs. All got 200, probably through another site, and the other two had dropped the node within 14 s.
So it stops before it checks suggestions and the pool. It needs another proof that the loop hangs.
