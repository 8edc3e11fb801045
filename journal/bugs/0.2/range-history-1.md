# range-history-1: a range's history lacked a deletion that a rival had made too

Found by a tester of the core. It needed no fault.

## How it showed
On one base, two people deleted a sentence while a third typed two words in it. The history of a range across those two words listed only the first deletion. The whole history was right.

## Cause
Where a rival has done an edit's deleting, the index has only a mark for it. There was one, at the patch's start, and none for a replacement. Where others' words parted the deletion into pieces, the further pieces had none.

## Fix
Each further piece gets a mark. They are found by bisection, among at most 4,096 evenly spaced characters of all that the edit deleted, and each patch's last.
Those depend on the edit alone. A limit on the number of pieces would have let edits that a version lacks change its history.

Reverts, and the check of a suggestion whose base has expired, pass over the new marks, and so decide as before. A revert that heeded them doubled a word that somebody had put back.

## Tests
`TestARangeHasEachPieceOfADeletionThatARivalHadMadeToo` fails without the fix. `TestADeletionThatARivalHadMadeTooHasFewMarks` and `TestARevertLeavesWordsThatAreBackBesideADeletionThatARivalHadMadeToo` guard it. The tester's script passes.

The old and new builds were compared on 3,000 random histories of three sites. Of 407,520 ranges, 12,414 gained entries and none lost any. All 72,000 reverts were the same.
The comparison also found [range-history-2](range-history-2.md). The new marks alone made that show in two more ranges, and three fewer. With its fix, none is worse than before.

## Cost
The index has a new layout number, so each document's is made afresh once, and a large one's history answers 503 meanwhile. A mark takes one more byte. An edit that had rivals can take about 16 KiB more of the index. One that had that many marks took 26 ms to index, and 11 ms before, on a crowded machine.

## The short pieces
Sampling could miss a piece that was shorter than a 4,096th of a long deletion. The bisection now goes down to single characters, and stops after 4,096 marks. One more mark then covers the rest of the patch, so such an edit may be listed once too often, and never too seldom.
A long deletion also notes all that its marks could lie within, so that a query at a version which lacks some edit takes a replay there. `TestARangeHasAShortPieceOfALongDeletionThatARivalHadMadeToo` fails without it.

## After a tester's check
After 960 rival deletions across 4,000 scattered inserts, every list that followed an edit got 503 for 6 s. The time for the new marks did not count towards ending a job, so each job indexed those edits again. It now counts. That has no test of its own.
