# Versions with the same lines share one count of the paragraphs

Status: in the product. It adds to [plans in jobs](plans-in-jobs.md).

## The problem

A clause's number is not stored: it comes from counting every paragraph before it. Two kinds of ordinary work did that each time, in any formatted text, even one with no list.

- An edit that types "clause 4.2", to record which clause is meant. That was [23% of a node](../measurements/day-and-peak-in-0.4.md) under `bench hot --formatted`, and had the text come back from its jobs.
- **Every search,** to label its matches. Our Day was plain text, which hid it. We found it by reading, and it is the larger of the two.

## The options

| option | |
| --- | --- |
| Skip the count if the text has no list | Real contracts have lists. Not built. |
| Count faster, from an index of line ends in each leaf | It still visits every leaf, and at an old base every segment: by our estimate 2 ms for 20. Not built. |
| Keep the count in the tree, block by block | Independent of the length even after a new line. But the merge would have to know about lists, at every usable version. Not built. |
| **Share a count among the versions that cannot differ in it** | Built. |

## What was chosen

A text with values logs the few edits that add or delete a `\n`, paint, or write a register (`text/line_memo.go`). Versions that have the same of those share a **memo**, and so does a plan that does none of them. The records of typed references are left out, or each would void the next one's count.
Two counts are kept there (`read/kept_count.go`): each number's clauses, and each ID's numbers. Neither has an offset, so no other edit disturbs them. They are in no image, and take at most half a byte for each character, which a text's weight does not count.

| on crowded cores, one run each | before | after |
| --- | --- | --- |
| `BenchmarkTypedReference`, a plan in 30 clauses of 1,000 characters, µs | 470-570 | 31-39 |
| 300 clauses | 3,400-3,800 | 37 |
| 3,000 clauses | 19,600-20,200 | 35-37 |
| `BenchmarkSearchInANumberedContract`, 3 MB, µs; kB allocated | 9,700; 3,390 | 580; 64 |

## On a cluster

Three alternate runs of d13425846 and c1d06fba4, on a quiet machine of 32 cores that held three clusters at once. The newer build also has [columns that are kept](sieves.md#a-changed-leaf-keeps-its-column), a pooled buffer for reads, and replaces in the express lane, which were not timed apart here.
Every check passed. The contract has bold words, and no list. Times are ms, above the floor where there is one.

| | before | after | the aim |
| --- | --- | --- | --- |
| `bench day --formatted --rate 1000 --age 5000`, 14 s, on 10 cores: cores a node | 2.55, 2.57, 2.44 | 2.09, 2.02, 2.08 | 1.5 at twice the rate |
| merges: p50 | 18, 22, 15 | 9.6, 8.7, 8.9 | |
| merges: p99 | 236, 86, 54 | 34, 32, 33 | 10 |
| `if_unchanged`: p99 | 463, 218, 155 | 142, 138, 145 | 100 |
| searches: p99 | 1,314, 62, 42 | 14, 13, 15 | |
| the slowest naming | 1,545, 985, 852 | 854, 856, 777 | |
| `bench hot --formatted --rate 8000`, 12 s, on 9 cores: p50 | 29, 25, 20 | 15, 16, 15 | |
| p99 | 1,912, 336, 568 | 113, 68, 63 | |
| cores a node | 2.34, 2.20, 2.13 | 1.92, 1.90, 1.90 | |

**Day's aims are still missed.** The third cluster was to be plain Day at its full rate. All six runs were cut off by our own time limit, probably while still ageing, since `--age` ends at Peak's pace. So nothing here shows a gain for plain Day.

**What is left,** from one profile of each on crowded cores. Under Hot at 2,500, plans are 11% of a node, and flat: the rule for plain edits 5, looking for typed references 2.5, and newer formatting 1.5.
Under formatted Day at 500, before the columns were kept, requests were 41% (searches and quotations 22, of which filling columns 6.5, summaries 3.7 and counts 3.7), the loop 21, watchers 8 and the collector 3. [The roofline](../measurements/day-and-peak-in-0.4.md#day) stands: 1.5 cores needs every part halved.
Whether collections cause the tail was not tested, and namings and redlines were not changed.

## What still counts

- The first question after a new or deleted line, or after any formatting, counts once, and somewhat more dearly. So the cost is at most one count of each kind for each such state that is asked about, unless several ask at once. An edit that itself adds a line and types a reference always counts.
- So does a question about a clause that has no ID, or for a label one that shares its ID. So does one on a base from before the text was loaded.
- Nothing is kept where words or places decide a label: with `LISTNUM` fields that count with a list, a numbered section break, or a last line that only its style numbers. Labels are not kept with `AUTONUM` fields either.
- An outline counts, as it reads every line anyway.

## The laws

- Versions that share a memo have the same line ends and registers, through copies and parallel merges: `TestVersionsThatShareAMemoHaveTheSameLines`.
- An edit records the same, and a reader finds the same labels, as with a count of their own: `TestTypedReferencesAndLabelsAreTheSameWithoutACount`.

Eight faults that we put in by hand were each caught, by those or by `TestTypedReferencesReadLittleOfALongContract`.
