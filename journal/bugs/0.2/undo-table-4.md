# undo-table-4: two undos that are saved together can bring a table back as paragraphs (open in part)

## How it showed
Found by the author of the fix of [undo-format-7](undo-format-7.md), in 1 of 1,200 random runs, with that fix and without. Delete from an earlier clause into a table's first cell, then delete the whole table, and undo both at once.
The words come back, and a notice says that the cells are ordinary paragraphs.

## Cause
The first undo's `make_table` is still waiting when the second writes LFs in its first cell, and so it was dropped.

## Fix
When undo or redo writes LFs in the first cell of a waiting table, the table begins behind the last of them.

## Tests
"undoing two deletions at once gives back a table…" in `web/browser/undo.test.ts`.

## Cost
If those LFs belong in the first cell, as when an Enter there is redone, the lines before them stand above the table, and no notice says so. The whole table used to become paragraphs.

## What stayed open at first
LFs in any other cell still make it paragraphs, since `make_table` makes a cell of each. Putting lines into a cell needs its ID, which the page does not have until the table is saved.
"redoing a table and an Enter in one of its cells at once…" shows that, and was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
