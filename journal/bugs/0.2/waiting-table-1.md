# waiting-table-1: a table that was pasted offline was saved with its values in other cells

## How it showed
Found by a tester of the clients, in a browser. Enter in two cells, before the table was saved, moved every later value on by a cell.

## Cause
The waiting `make_table` was a range and a number of columns, and took in new LFs. The table was not drawn, so nothing protected its cells.

## Fix
A waiting table is drawn and protected like any other, and Enter in it makes a line break. If its LFs change all the same, it is dropped with a notice.

## Tests
"keys in a table that is not saved yet move no words into other cells" in `web/browser/undo.test.ts`, and `web/test/structure.test.ts`.

## Cost
A cell cannot have a second paragraph until its table is saved.
