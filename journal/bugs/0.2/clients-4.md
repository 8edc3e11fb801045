# clients-4: "Delete the row" deleted another row, or words that came after the confirmation

Found by an independent check of f9f5be0.

## How it showed

With a keystroke still unsaved, a lawyer deleted one row and clicked in another. The other was deleted.

## Cause

The command waited for the typing to be saved, and only then read the cursor and the version.

## Fix

It takes its cell at once, by the cell's line end, and follows that (`CellTarget`). It is dropped, with a notice, if the cell goes, or if it deletes and someone else has put words into the table meanwhile.

## Tests

The two "deleting a row…" tests of `web/browser/unseen.test.ts`, which failed before the fix, and the last of `web/test/unseen.test.ts`.

## Cost

In a table where others are writing, the command may have to be given again.

## Found by an independent check

A merge changes no character. So if someone merged a cell with its neighbour while "Delete the column" waited, or just before it was drawn, the neighbour's words went too.
A command that deletes now compares the cells that were drawn with those at its base, and is dropped if they differ. That costs one request. Test: "deleting a column spares…" in `web/browser/unseen.test.ts`.

What the person typed in the row after confirming was deleted with it. Their own words now stop the command as anyone's do. Test: "deleting a row spares what she types…".

## Found by a test that failed now and then
The comparison of the cells also refused "Delete the row" just after the person's own new column, if that was not yet drawn. Only a column's words depend on the cells, so only its deletion compares them now.
A deletion in the table cancels the command as an insert does. The test is "a row can be deleted before the person's own new column is drawn".

## Found by a second independent check
That went too far. Until it has fetched the structure again, a page draws the lines of someone's rewrite in the cell where the rewrite ends. If it began in the row above, "Delete the row" there deleted that other row.
The cells are compared for any deletion again, if the page has heard of someone else's edit that may have changed them, and has not drawn it. Test: "deleting a row spares another…" in `web/browser/word.test.ts`.
