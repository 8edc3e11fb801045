# undo-table-6: a pasted table could land in the next table's first cell

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). Paste a table at the end of the paragraph before another. Before that is saved, delete from its last cell into the other's first. The new table lay within that cell, and after undo so did the paragraph.

## Cause
The waiting `leave_table` had `parted`, which keeps new lines in the cell of the paragraph that they part. But that paragraph's LF had gone, and the next one was a cell's.

## Fix
It loses `parted` when the person deletes that LF.

## Tests
"a pasted table stays outside the next…" in `web/browser/undo.test.ts`.

## Cost
If a colleague has meanwhile made that very paragraph a table's first cell, the pasted lines then stand before the table.
