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

## What still counts

- The first question after a new or deleted line, or after any formatting, counts once, and somewhat more dearly. So the cost is at most one count of each kind for each such state that is asked about, unless several ask at once. An edit that itself adds a line and types a reference always counts.
- So does a question about a clause that has no ID, or for a label one that shares its ID. So does one on a base from before the text was loaded.
- Nothing is kept where words or places decide a label: with `LISTNUM` fields that count with a list, a numbered section break, or a last line that only its style numbers. Labels are not kept with `AUTONUM` fields either.
- An outline counts, as it reads every line anyway.

## The laws

- Versions that share a memo have the same line ends and registers, through copies and parallel merges: `TestVersionsThatShareAMemoHaveTheSameLines`.
- An edit records the same, and a reader finds the same labels, as with a count of their own: `TestTypedReferencesAndLabelsAreTheSameWithoutACount`.

Eight faults that we put in by hand were each caught, by those or by `TestTypedReferencesReadLittleOfALongContract`.
