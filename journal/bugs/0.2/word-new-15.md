# word-new-15: a restore put a paragraph into the next cell, and mixed up a row that a deleted column crossed

## How it showed

The author of the fix of [word-new-6](word-new-6.md) saw both by reading, and tests confirmed them. A paragraph that had been typed at a cell's end, and deleted, came back at the start of the next cell.
After a column and then a row were deleted, the row's cells came back in the wrong order, in 97 of 600 random histories.

## Cause

A typed paragraph has no mark, so its deletion left nothing that named its cell. And a deleted block could only come back whole, while the column's cell belonged in the middle of the row.

## Fix

Such a deletion now leaves the pin that a deleted cell does. The parts of one row that lie deleted in one place are also tried as a whole, in the order of their columns (`structure/former.go`).

## Tests

`TestARestorePutsAParagraphBackIntoItsOwnCell` and `TestARestoreBringsBackARowAndAColumnThatCross`, in `docx`. An independent check took `wholeRows` out, and the second failed for each crossing in the middle column.

## Cost

One more search for a pin at each patch that deletes. The history counts an edit that leaves such a pin as one that changes formatting.

## A bug in the fix

A tester of the fix found that, after Enter and Backspace at a cell's end, a restore put the next paragraph into that cell: a remembered block of one line took any line. The end of a cell that is still there now needs a line with the same words, and does not make other lines dearer to add (`TestARestorePutsNoOtherParagraphWhereACellsLastOneWent`). So one that was reworded and then deleted is not recognised. Two blank paragraphs are still confused, by a revert too: that was fixed as [word-new-19](word-new-19.md), which took away this pin and the matching.
