# undo-table-9: redo could bring a table back as paragraphs

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). Insert a table, and delete the paragraph before it. Undo both at once, and redo the first. The cells were ordinary paragraphs, and no notice said so.

## Cause
The page took the restored words to be the table's start. Their `leave_table` names only the LF, and so did not move that. The second undo then seemed to take only a part of the table, and did not remember it.

## Fix
The page applies `leave_table` from the start of its first line, as the cluster does.

## Tests
"redo gives back a table that was undone…" in `web/browser/undo.test.ts`.

## Cost
None.
