# undo-table-7: a table could not be inserted where an unsaved Enter had replaced another

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). Select from within a clause to beyond a table, press Enter, and insert a table there before that is saved. The formatting was refused, with a notice, and the new lines had the old table's cells.

## Cause
The steps reach the cluster as one patch, whose LFs take the looks of the replaced ones in turn. Since the last was then a cell, `parted` kept those before it in their cells too, and `make_table` was refused.

## Fix
A change that begins within a paragraph, replaces cells and writes an LF takes that paragraph out of any table. While it waits, that operation takes in the lines that it is parted into.
First, `parted` was left out if the paragraph's LF was unsaved. The table was made, but a stray cell followed it, and that was not kept.

## Tests
"a table can be inserted where an unsaved Enter…" in `web/browser/undo.test.ts`.

## Cost
Such a change makes a second edit.
At first that also set the paragraph's properties again. A tester of the fix found that it took away a number that a colleague had just given it, so it no longer does.
