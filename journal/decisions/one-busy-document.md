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

An inquiry was at first answered only for a text with no values and no pins. [It now plans the edit too](plans-in-jobs.md). Formatting that comes later voids the answer, and the text then comes back, as it does for every read. A loan also ends every 256 ms, so that the text can be imaged or unloaded.

## Admitting: the options

| option | verdict |
| --- | --- |
| Skip the check and the quote while a job has the text | A prototype, to show the bound. It is wrong. |
| A frozen copy | It has no histories, so an old offset means a look into every leaf edited since. Histories that are copied on write would be copied all the time: a split changes every page of its block's. Each freeze also makes the merge copy the leaves that it touches. Not built. |
| Lengths of versions, kept apart | They give the range, but not the words, and seven edits in ten delete some. |
| Ask whoever has the text | **Chosen.** An edit waits for one batch of 256 at most. Inquiries only read, so they share the cores. |

Jobs may run in any order, and the core has no goroutines. So the jobs of a loan share a desk, and each takes whichever work is first. The simulator runs this very code.

## Measured

`bench hot` on a quiet machine of 32 cores, on a new document, for 10 to 24 s. **Each figure is one run,** and every run in the table passed its checks. The host starved those marked ¹.

| offered | c50ab937 | the first three changes | all five |
| --- | --- | --- | --- |
| 10,000: p50; p99 above the floor, ms | 8.3; 16.7 | | 7.6; 16.3 |
| 20,000: the same | 27; 362 | 11; 38, and 12; 26 with `--batch 2ms` | 13; 71¹ |
| 50,000: acknowledged a second | about 25,000, measured earlier on 624dc21e | 44,900 | 46,800 |
| 50,000 with `--batch 2ms`: the same | | 44,900; 46,200 | 47,000¹ |
| 62,000 with `--batch 2ms`: the same | | | 55,700 |

From 50,000 up the p99 was 1.3 to 2.7 s. **The targets are missed:** 80,000 edits/s, and a p99 of 15 ms at 20,000 and 25 at 50,000. A node took 4.2 cores at 20,000, against 3.4.
With the first three changes, offers of 65,000 and 80,000 with retries collapsed to under 14,000 acknowledged a second, and were stopped unchecked. That was not tried again there, but [on six cores](../measurements/check-of-one-busy-document.md) c50ab937 sags further.
On six crowded cores, `bench overload` at 30,000 took 16,600 and 19,100 a second, against 15,800 and 14,500. Its p99 was 2.8 and 3.1 s, against 2.7 and 2.2.

Merging batches of 8 in parallel, and not only those of 32, gave 11; 36 at 20,000, and the text was in use 43% of the time against 53%. Its partner run was starved, so that is not shown, and we left it.

**The index** took 14,000 to 18,000 edits/s on half a core. With lanes it took 22,000, in one starved run at 50,000. So it still falls behind at that rate, and then needs a replay. Why the lanes gave so little was not traced.

No run lasted long enough to purge.

## What limits it now

At 48,000 edits/s, before the trail, the text's jobs took this long for each edit, by the clock:

| step | µs | cores |
| --- | --- | --- |
| find the blocks | 1.2 | 8 |
| deal the edits out | 0.6 | 1 |
| the partitions | 11.1, of which the heaviest took 8.7 | 8 |
| complete them, and split blocks | 2.5 | 1 |
| edits that fit no batch | 1.0 | 1 |
| inquiries | 3.0 | up to 5 |

With all five changes the sum was 14 µs at best, and 18 to 20 in the other two runs. The heaviest partition took 6 to 7.6.

**The collector makes the tail.** Most batches of over 20 ms ended just as a collection did. At 50,000 edits/s one ran every 0.6 s. In a node's first 15 s, `heap.startHeap` made that every 0.1 to 0.2 s, with up to a whole core marking, so these short runs understate the ceiling. More room, or fewer bytes allocated, is the next thing to try.

The replica's goroutine took 12 to 15 µs beside that: half to admit, and the rest to log and apply. So it would be full at 65,000 to 80,000 edits/s, whatever the text costs.

**The roofline.** With the trail, the hottest clause takes about 6 µs for each edit of the document, and the serial steps 3 more. That allows 110,000 edits/s if all else were hidden, on any number of cores. 80,000 needs both the jobs and the replica under 12.5 µs.

**Placing each edit once** is the way past. The site that admits an edit would resolve its old base, and log where it lies among all the characters ever inserted. A prototype applied such edits in 2 µs each, on one core, and admitted them in 7, which only reads and so shares cores as inquiries do.
That would remove the partitions, the footprints and the index's second look at the text: about 45 µs of CPU an edit in the merge, and 25 in the index. It would not move the replica's limit, so the ceiling would rise only to about 80,000 until that falls too.
It costs a new format for entries and images, a conversion at a barrier, and a new rule for conflicts, with its model. Pins, looks, wordings and the check of raced formatting all read old versions, and none of them was in the prototype. We did not begin it.

## Wrong guesses

- **That more cores would do.** Eight cores and 16 partitions gave 48,000 edits/s, and four gave the same. The hottest clause has an eighth of the edits, each of which costs twice the mean, and they must be merged in order. That one partition was three quarters of its round.
- **That `check/engine` has Hot's mix.** Its agents wait before they send, so a young document has few old bases. The benchmark's take an old base at once, and in the first minute most take the very first. The heaviest partition is a tenth of the work in the one, and a sixth in the other.
- **That the second look at an edit's leaves was cheap, since they were in the cache.** In a hot clause each letter of an old base has a leaf to itself, and walking them again took nearly as long as the merge.
