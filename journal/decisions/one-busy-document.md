# One busy document

Status: stands.

**Problem.** One document took 25,000 edits/s, on under 4 cores of 32. The first version took 36,000 to 40,000. A merge job took the text away, and an edit could not be admitted without it: its range is checked against its base, and what it deletes is quoted into its entry. So merging (22 µs an edit) and admitting (7) took turns, and each job also waited for the replica's next cycle.

**Decision.** Five changes. None changes an answer, a format or the index.

| change | where | by itself |
| --- | --- | --- |
| Rivals are found in the partitions | `text/partition.go` | The serial step of a batch fell from 13 µs an edit to about 2. |
| A **loan**: the next job is started while the last is running | `document/loan.go` | The text is in use 93% of the time at the ceiling. |
| An **inquiry**: the jobs check and quote new edits, between two batches | `document/inquiry.go`, `text/inquiry.go` | It takes the quote off the replica's goroutine, where it was a quarter of all. |
| A patch's footprints follow the **trail** of its merge, and slices skip empty leaves | `text/trail.go` | On a replay of Hot's mix, the heaviest partition fell from 9-10 µs an edit to 6, and all from 58 to 45. |
| The index gets a whole core, and then four **lanes**, while it loses ground | `history/lanes.go` | See below. |

## The laws

- A batch gives what `Apply` gives, and `AnswerAll` what the whole text gives: `TestBatchesAgreeWithApply`, also under the race detector.
- Whenever jobs run, and in whatever order they are heard from, an edit is refused or quoted as by a text that is always at hand: `TestAnEditIsAdmittedAlikeWhoeverHasTheText`.
- Lanes write the same rows: `TestLanesMakeTheSameIndex`.

An inquiry is answered only for a text with no values and no pins. Any other edit may need a plan, and so has the text come back, as every read does. A loan also ends every 256 ms, so that the text can be imaged or unloaded.

## Admitting: the options

| option | verdict |
| --- | --- |
| Skip the check and the quote while a job has the text | A prototype, to show the bound. It is wrong. |
| A frozen copy | It has no histories, so an old offset means a look into every leaf edited since. Histories that are copied on write would be copied all the time: a split changes every page of its block's. Each freeze also makes the merge copy the leaves that it touches. Not built. |
| Lengths of versions, kept apart | They give the range, but not the words, and seven edits in ten delete some. |
| Ask whoever has the text | **Chosen.** An edit waits for one batch of 256 at most. Inquiries only read, so they share the cores. |

Jobs may run in any order, and the core has no goroutines. So the jobs of a loan share a desk, and each takes whichever work is first. The simulator runs this very code.

## Measured

`bench hot` on a quiet machine of 32 cores, on a new document, with the first three changes only. One run each.

| offered | acknowledged a second | p99 above the floor, ms |
| --- | --- | --- |
| 20,000 | all | 38; 26 with `--batch 2ms` |
| 50,000 | 44,900 to 46,200 | 1,400 to 2,700 |

## What limits it now

The hottest clause, whose edits must be merged in order.

## Wrong guesses

- **That more cores would do.** Eight cores and 16 partitions gave 48,000 edits/s, and four gave the same. The hottest clause has an eighth of the edits, each of which costs twice the mean, and they must be merged in order. That one partition was three quarters of its round.
- **That `check/engine` has Hot's mix.** Its agents wait before they send, so a young document has few old bases. The benchmark's take an old base at once, and in the first minute most take the very first. The heaviest partition is a tenth of the work in the one, and a sixth in the other.
- **That the second look at an edit's leaves was cheap, since they were in the cache.** In a hot clause each letter of an old base has a leaf to itself, and walking them again took nearly as long as the merge.
