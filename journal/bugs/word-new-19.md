# word-new-19: a restore can misplace cells after several changes to a table (open)

## How it showed

The author of the fix of [word-new-16](word-new-16.md) found it, with a tester's random histories of up to three edits. In 25 of 350 the text was right but the cells were not, and about half of those had merged cells, which a restore does not part.
One case is a column that is inserted, and then a row that is deleted: the row comes back with the extra cell, and takes a neighbour's words into it. With many equal cells, three deletions also came back in the wrong order, in 4 of 900 histories.

## Cause

The history keeps only characters, so which cell had which line is a guess. A deleted block can only come back whole.

## What was tried

Better costs, and rows put together from their parts ([word-new-15](word-new-15.md)), took away most cases. Letting a row come back without some of its cells was not tried. An exact answer needs the earlier version's marks in the history.

## Tests

`TestBugARestoreMisplacesCellsAfterSeveralChangesToATable`, in `docx`.

A tester of the last change to these costs found one case in 732 that it made worse: type a line at the start of the first cell, delete the paragraph before the table, and restore. That paragraph comes back inside the cell.
The change stays, since without it a restore can delete a cell. Outside a table, the same two edits bring a numbered clause back without its number, as they did before. Neither has a test of its own.
