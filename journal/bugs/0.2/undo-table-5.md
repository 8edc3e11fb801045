# undo-table-5: undo could leave a text's last line in a cell

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). In a document that is no Word file, paste two lines over a table and all after it. Format any paragraph, and undo both steps. The empty last line was then a table of one cell.

## Cause
The last line has no LF, and had been given a replaced cell. Undo set its properties again, but not its place.

## Fix
Undo takes the last line out of any table, if it lay in none.

## Tests
"undoing lines that replaced a table and all after it…" in `web/browser/undo.test.ts`.

## Cost
One more operation in such an undo. That the lines get a cell at all is [undo-table-8](undo-table-8.md).
