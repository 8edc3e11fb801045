# An independent check of the kept counts and the loop's queues

Status: a record of 945cc601 and df1075a0. It checks [kept counts](../decisions/kept-counts.md), [kept columns](../decisions/sieves.md#a-changed-leaf-keeps-its-column), replaces in the express lane, and [the changes at the ceiling](../decisions/at-the-ceiling.md).

**We found no wrong answer and no loss, and changed nothing in the product.** All three runs of `verify` on a sound build **failed on time limits,** on six shared cores, with a load average of 90 to 230. So the limits of promises 2, 6, 11 and 15 are not shown.
One gap is new: **`verify` cannot see a wrong sieve,** since it searches only for a space. It passed with one that never learns a leaf's new words. [A script](check-of-counts-and-queues.py) now holds searches and labels against their version's text. It is not in CI, where unit tests catch that fault.

## The changes

| what | how | result |
| --- | --- | --- |
| Memos | A special build compared each version and plan that had one with its own marks and registers. It ran the tests of sheets, structure, documents, reviews and searches, and the black-box check's `mix`, `revert` and `restore`. | none stale, of about 275,000 |
| | The new `TestAMemoHoldsWhileItsTextAges`: first values, pastes, a trimmed log, sweeps, cold versions and images | passes |
| Sieves, labels | The script, three times: 1.5 MB, with 5 kills and 10 pauses | 4,265 searches right |
| Replaces | The new `TestAReplaceIsAnsweredAlikeInTheLaneAndOutOfIt`: rights, refusals, retries, a large body, and a revocation under way | alike |
| Pieces | That build also sent **every** short entry as a piece. It ran 400 seeds of the simulator, and the upgrade from 624dc21e under load. | passes |
| Races | That build, with the detector, in one run each of the script, `verify` and the black-box check | none |

Early texts, the pooled buffer and the order of the two queues were judged by reading. Either queue can pass the other. To a replica that is the same as a slower link or a later request, and none of the functions that the node hands it relies on the order of messages.
A replace in the lane no longer ends when its client hangs up, but only at its deadline or at a revocation. We did not measure what that costs.

## The promises, under faults

| run, seed | promises | nodes a site | faults | recorded | result |
| --- | --- | --- | --- | --- | --- |
| black-box, 5501, secure | 1 to 5, 8 to 14 in part, erasing, backups | 2 | 22; three old disks, an empty one | 65,847 records | right |
| black-box, 5503, the special build | the same, without calls, erasing or backups | 1 | 19; an old and an empty disk | 10,065 records | right; 19 late |
| `verify`, 5502, secure | 1 to 6 | 2 | 5, with wrong clocks | 22,995 edits | 0 wrong; **46 late** |
| `verify`, 5504, secure | 1 to 6 | 2 | 21, drawn from kills, pauses, cuts and old and empty disks | 39,484 edits | 0 wrong; **a start took 3.3 s** |
| `verify`, 5505, the special build | 1 to 6 | 1 | 5 | 1,920 edits of 8,354 | 0 wrong; **6,205 late** |
| `check/spending`: three tests of caps and bills | 10, 18, 19 | | kills, cuts, midnights | | pass |
| `check/following`: both tests with faults | 20 | | kills, cuts, handoffs, refills | 1,688 events for each of 6 | pass |

In 5502 the recorder itself stalled 16 times, and starts took up to 6.3 s. We did not trace the start in 5504, or run an older build beside these.
Caps and events had runs of their own, not one with all the rest. Promises 7, 15 and 17, and the memory of 11, were not checked. Of 16, only the upgrade above was.

## Planted faults

| fault | caught by | missed by |
| --- | --- | --- |
| A kept column gains no grams | the script, 558 times; two unit tests | `verify --tools` |
| A deleted `\n` is not noted | the script, 182 times | |
| Nor is a deleted paste | the law of memos | the new test |
| A trimmed log still answers for old versions | the new test; the test of bounds | the law of memos |
| Events are dropped, in two ways | the followers | |
