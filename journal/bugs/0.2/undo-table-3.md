# undo-table-3: `enter_cell` beside a new row or column leaves a cell in two pieces

## How it showed
Found by a tester of the fix of [undo-table-2](undo-table-2.md), which added that operation. One request puts a paragraph into a table's first cell, and a concurrent one adds a row above. The new row lies between the cell's paragraphs, and the export has a row too many.
A new column does the like. Beside a deletion of the table, one cell comes back. No words are lost.

## Cause
`enterCell` looks at the next paragraph only at its base.

## What stayed open at first
A fix was built and not kept. `enter_cell` noted in the mark that the paragraph had been put there. On reading, such a paragraph lay outside the table if the next was not in its cell and a later one was.
The test below then passed. But when the old row was deleted afterwards, the paragraph became a cell again, since its mark still names that. Nor can it help beside a deletion of the table, and it needs a new key on disk.

The operation was kept: the bug that it fixed needs no concurrent edit.

## Tests
`TestBugACellThatIsEnteredBesideANewRowStaysInOnePiece` (removed in 23c5599a), which was expected to fail.

## Now listed
`enter_cell` has gone. The paragraph and the new row are inserts at one place, and so a listed conflict. The cell can be in two pieces until that is settled: see `web/browser/undo.test.ts`.
