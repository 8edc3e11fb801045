# office-10: a table that was copied up to its last word lost its last cell

Found by a tester of the clients.

## How it showed
That cell's words were pasted below the table. Undoing a paste over the table left it in pieces (office-13).

## Cause
Only a line's end says which cell it is in, and the clip lacked the last. A paste over its own source moves those paragraphs, and undo kept their new cells.

## Fix
Words that run on into a cell are copied with that end. Undo puts such a paragraph back in its cell.

## Cost
None.

## Tests
`web/browser/kept.test.ts`.

A tester of the fix found that the added end became a paragraph break in Suggest mode (deals-8). It is left out there. Pasted into a cell, the table is still followed by a new line.
