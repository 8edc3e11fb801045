# undo-table-2: undo leaves a cell's first paragraph outside its table

## How it showed
Found by a tester of the clients. Delete from the start of the paragraph before a table into the second paragraph of its first cell, and undo. The cell's first paragraph is then above the table.

## Cause
Both restored LFs take the first mark after them, which is the deleted one of the paragraph before the table. Undo could take a paragraph out of a table, but not put one back.

## Fix
The new operation `enter_cell` puts paragraphs into a named cell, if the next paragraph lies in it. Undo sends it for each restored paragraph of a table that was not wholly deleted, from the last to the first.
It does nothing if the cell has gone or another paragraph has come between, so only a concurrent edit can leave the cell in two pieces ([undo-table-3](undo-table-3.md)).

## Tests
"undo puts a cell's first paragraph back…" in `web/browser/undo.test.ts`. The tester's random check of six shapes of table, which had failed 9 of 1,500 runs, failed none of 500.

## Cost
One more operation in the API, and nothing new on disk.
