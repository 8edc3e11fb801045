# Peak on the real contract

One machine of 32 AMD EPYC cores held three or four clusters at once, each with its load on 6 to 12 cores of its own. So the plain load ran beside the contract's, and not in turn with it. Times are ms, and an edit's are above the floor.
51d006aa was not played here: it collapses under this mix within a minute ([LIMITS-2](../bugs/0.5/LIMITS-1-to-3.md)).

## Ten minutes, with security on: one run of 4874a562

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
| 74c62765, no security | 30, 33, 24 | 497, 237, 203 | 1.66, 1.68, 1.64 | 892, 833, 750 | 0 |
| the same, with one reformatting | 32, 36, 29 | 296, 273, 300 | 1.84, 1.80, 1.77 | 1,149, 1,083, 1,073 | 214, 213, 229 |
| 92f2768f, secure, on a starved host | no result, 102, 153 | -, 370, 583 | -, 1.64, 1.72 | -, 1,634, 2,313 | -, 0, 0 |

The run with no result was ended by our own time limit while it still took 1,988 edits/s. [With one credential for all writers](../bugs/0.5/shared-credential.md) the load collapsed in that run.

**Ten times Peak,** for 30 s, on ff8a71b8 with one credential: 2,186, 2,586 and 2,473 edits/s, and every route answered 3.0, 2.7 and 2.8 s after the load. That is the credential's share, and not the contract's ceiling, which has not been measured.

## Where a node's time goes

Three profiles of 10 s of 74c62765, at 80 s into the load, in cores. A node had about 1.66.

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

**Not traced:** why a reformatting gets other edits a 503. The lead is `Document.MergeBacklog`, which multiplies the queue by a pace that one slow merge has set.
