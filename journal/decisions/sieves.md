# Sieves: a block's filters side by side

Status: [removed](what-did-not-pay.md). It added to [searching in place](search-in-place.md).

## The problem

Searches and quotations were 17% of a node under Day, and nearly half of that was fetching: a search visits every leaf's summary and filter, which are three misses of the cache for each of thousands of leaves.

## What was chosen

Each block of 24 leaves or more gets a **sieve** when it is first searched: 4,096 rows of grams, with a column for each leaf (`text/sieve.go`). A search takes up to 22 rows together, and asks only the summaries of the leaves that are left.
A column is filled from the leaf's own filter, so the text is not read again. As with summaries, readers pay, and an edit only clears one more word.

A match can span leaves, so a leaf that lacks the words may still carry their start into the next. The sieve is therefore asked only for grams from the fourth byte on, and keeps each leaf's last gram.
It can then say at once that three bytes at most are carried out of a leaf. The first version could not, and still went through each leaf's ending.

It serves the newest version, and words of 11 bytes or more. A quotation on an old base goes as before, but [is mostly remembered](search-in-place.md#a-replace-after-a-search).

## Figures

`go test ./internal/formats/clause -bench 'Aged/search_for_a_passage'`, on crowded cores, with the builds running side by side. A search, with the four edits before it:

| | µs of CPU, five runs | the text's weight, MB |
| --- | --- | --- |
| no sieves | 848, 863, 1,103, 1,166, 1,192 | 68.0 |
| sieves | 514, 642, 673, 704, 742 | 72.8 |
| sieves that use their columns again | 655, 655, 682, 683, 715 | 72.9 |

**A node gains much less than that.** Its searches are also in 200 small documents, and more of its leaves have changed since the last search. Filling columns is 2.4 to 3% of a node, which is as much as building the summaries.
[Under Day](../measurements/day-and-peak-in-0.4.md), searches and quotations fell only from 14-16% of a node to 13-14%, and its cores did not move.

## What failed

A full sieve is replaced, so each changed leaf costs two to four fillings. [A patch](sieves.patch) clears the dead columns instead. Filling fell by about a quarter in the benchmark's profile, and the search was no quicker, so it was left out.

## A changed leaf keeps its column

A column may claim too much, so it need not be cleared at all. A leaf that has changed now adds only the new bits of its filter to the column that it had, until that has grown by a quarter. Filters' sizes are rounded up, so that most edits leave them comparable.
In the same benchmark, three runs side by side, a search with its four edits took 367, 411 and 538 µs of CPU, against 513, 553 and 595. The text weighs 1% more, and a sieve also holds on to its columns' last filters.

## The laws

A search is given every occurrence of its words, while readers of several moments share the sieves: `TestASieveHidesNoOccurrence`. Its twin does the same in texts of two to eleven letters, with ranges and offsets.
