# word-new-39: a suggestion below a tracked row was exported in that row

Found by a tester of the clients and connectors, in 1863579b.

## How it showed
A Word file's row was a tracked insertion, and somebody suggested words at the start of the row below. The export had them in the tracked row. If they held a `\n`, it gained a row that rejecting every change did not remove.

## Cause
Both insertions have the same offset, and the export put a new one before an imported one.

## Fix
A new insertion goes behind an imported one that ends with another cell than its own (`insertedRows` in `docx/compose.go`).

## Test
`TestASuggestionBelowATrackedRowIsExportedInItsOwnParagraph`. The export is judged by importing it again, and not by Word.

## Cost
None that we could see.

## With more after the row
An independent check of the fix found that the suggestion still went into the row if a tracked paragraph followed it, below the table or in the next cell.
`insertedRows` looked only at the imported insertion's last paragraph. At a paragraph's start it now looks at all that the insertion ends.
`TestASuggestionBelowATrackedRowAndTrackedWordsIsExportedInItsOwnParagraph` shows it.
