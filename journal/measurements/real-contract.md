# Peak on the real contract

One machine of 32 AMD EPYC cores held three or four clusters at once, each with its load on 6 to 12 cores of its own. So the plain load ran beside the contract's, and not in turn with it. Times are ms, and an edit's are above the floor.
51d006aa was not played here: it collapses under this mix within a minute ([LIMITS-2](../bugs/0.5/LIMITS-1-to-3.md)).

## Ten minutes, with security on: one run of 737fef85

| `bench peak --secure --duration 10m` | `--plain` | the contract | and `--reformat 1m` |
| --- | --- | --- | --- |
| edits/s | 2,003 | 2,002 | 2,002 |
| p50; p99; longest | 3.9; 11.6; 72 | 6.4; 30.4; 345 | 10.2; 274; 2,080 |
| edits that were sent again | 0 | 0 | 8,434 |
| cores a node | 1.09 | 1.78 | 2.64 |
| p99 of structure; clause; To check | | 186; 229; 1,008 | 970; 759; 2,183 |
| live heap, MB | 87-102 | 132-165 | 202-214 |
| checks | passed | passed | **failed:** two requests for structure edits were never answered. The reformatting's p99 was "never". |

The aims were p99 and CPU within 1.5 times the plain load's, reads within 1 s, and other writers within 1 s of a reformatting. **It has 2.6 and 1.63 times, To check is at the limit, and the third is missed.**

## Ninety seconds: three runs each

| | p99 | longest | cores | To check's p99 | sent again |
| --- | --- | --- | --- | --- | --- |
| 8ee5c9fe, no security | 30, 33, 24 | 497, 237, 203 | 1.66, 1.68, 1.64 | 892, 833, 750 | 0 |
| the same, with one reformatting | 32, 36, 29 | 296, 273, 300 | 1.84, 1.80, 1.77 | 1,149, 1,083, 1,073 | 214, 213, 229 |
| 21cc0c28, secure, on a starved host | no result, 102, 153 | -, 370, 583 | -, 1.64, 1.72 | -, 1,634, 2,313 | -, 0, 0 |

The run with no result was ended by our own time limit while it still took 1,988 edits/s. [With one credential for all writers](../bugs/0.5/shared-credential.md) the load collapsed in that run.

**Ten times Peak,** for 30 s, on 86a6a148 with one credential: 2,186, 2,586 and 2,473 edits/s, and every route answered 3.0, 2.7 and 2.8 s after the load. That is the credential's share, and not the contract's ceiling, which has not been measured.

## Where a node's time goes

Three profiles of 10 s of 8ee5c9fe, at 80 s into the load, in cores. A node had about 1.66.

| | cores | what stands in the way |
| --- | --- | --- |
| The loop | 0.32-0.36 | It includes 0.09-0.11 of planning. |
| To check, once a second | 0.17-0.24 | It reads every field, object and citation for each request. The profile is flat. |
| Watchers | 0.15-0.16 | |
| Typed references | 0.07-0.11 | Each counts all 16,000 paragraphs at its own base. Lines change 13 times a second, so no kept count is used again. |
| Checks of races | 0.06-0.09 | |
| The history's index, and merging | 0.09-0.15 | |
| Edits of the structure | 0.05-0.07 | A paragraph's first property, and a move, count every paragraph's ID. |

Four changes were made to reading, and only profiled on crowded cores, not timed apart: a frozen text measures each block once; it finds line ends in place; a place that cannot win is not sought; and ordinary formatting does not look for hidden words.
A fifth keeps a count of clauses only for the newest lines. That saves a fifth of the counting here, but costs the counted test 34% for a typed reference, since that test uses four old bases again and again.

**Not traced then:** why a reformatting gets other edits a 503. The lead is `Document.MergeBacklog`, which multiplies the queue by a pace that one slow merge has set.

## After the second round of changes

That lead was right, and there were [two more causes](../bugs/0.5/reformat-refusals.md). All figures here are from six cores of a crowded machine, which held the three nodes and the load. They show CPU time, and say little about waits.

**Each change by itself,** timed once on an image that a node wrote after 112 s of Peak with one change of font. The old base lacks 114,000 edits.

| ms | 8a5f5ec9 | now | by what |
| --- | --- | --- | --- |
| To check, first page | 629 | 119 | It is first sought in an eighth of the text. |
| To check, whole | 629 | 414 | Ranges and contents are read once, and captions only when a reference has one. A page of a short list costs the two rows together, less what they share. |
| All paragraphs, old base | 23 | 11 | One search of each leaf's data for line feeds, and cursors over its looks. |
| The same, newest, once all are numbered | 58 | 29 | Later properties are read in one pass. The first figure already has the row above. |
| All runs | 51 | 30 | The cursors, and eight kept coats. |
| A typed reference | 34 | 18 | The paragraphs' row. |
| A paragraph's property; a move | 52; 78 | 13; 13 | IDs are counted at line ends only, and a move reads its own paragraph for its objects. |
| Numbering everything | 1,879 | 271 | One pass finds all shared IDs. |
| Bounding a request's memory, old base | 8.5 | 0.3 | Stored line feeds are counted, and no version is rendered. |

The whole list is the same, byte for byte, from both builds at both versions of that image.

**`bench peak --secure --duration 70s`,** in turn. The later build lacks the last row and the fourth.

| | cores a node | p99 | a move's p99 | To check's p99 |
| --- | --- | --- | --- | --- |
| 8a5f5ec9 | 1.48, 1.45, 1.50 | 93, 94, 199 | 1,059, 860, 1,131 | 1,230, 1,276, 1,689 |
| later | 1.27, 1.37, 1.37 | 72, 113, 83 | 160, 353, 184 | 371, 1,005, 1,505 |

With `--reformat 1m`, in one run of 135 s, nobody was refused, the longest wait was 531 ms, and the two reformattings took 1.0 and 1.4 s. One run of 130 s of 8a5f5ec9 had 57 refusals, 2,623 ms, and 1.7 and 7.7 s.

**Ten times Peak,** for 40 s with a credential for each writer: 3,840 edits/s, and every route answered 4.7 s after the load. The six cores were full, so that is not the contract's ceiling. To check got 503 for most of that load.

**What stands in the way,** as shares of a node's 1.23 cores, in three profiles of 20 s from 72 s into the load:

| | share | why it stays |
| --- | --- | --- |
| Planning on the loop | 7% | The profile is flat. A third reads the whole line of a patch that crosses looks. |
| Plans in jobs | 8% | Two thirds are typed references, each of which still counts all paragraphs. What is left of that pass is mostly cache misses, for each paragraph's mark. |
| Checks of races | 6% | Over half is each job's look at every leaf. Finding the painted leaves only on demand was written and dropped untimed: a job rests forty times as long as that look, so a shorter look only makes more jobs. |
| To check | 4% | Labels, numbers, notes and pins are still read whole. |
| Edits of the structure; reads of it | 3%; 2% | Each still passes over all line ends. |

No cache outlives a request. One for each leaf's line ends was weighed on paper, and not built: the leaves that cost most are those that change most.
