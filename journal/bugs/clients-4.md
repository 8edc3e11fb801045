# clients-4: "Delete the row" deleted another row, or words that came after the confirmation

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
