# accepted-row-1: an agreed row was exported as the other side's pending insertion

Found by a tester of the clients and connectors.

## How it showed
A file's tracked row was accepted. Somebody then suggested deleting it, or reverted its author. In the export the row was both inserted and deleted, so rejecting all changes, or importing the export, lost the agreed row.

## Cause
The export kept a row's or a cell's mark from the file if all that it held was a tracked change of any kind.

## Fix
A mark of insertion is kept only if all that it holds is being inserted, and one of deletion likewise (`keepsItsMarks` in `docx/render.go`).
A tester found that a row with both marks then lost both, once words were suggested at the start of the next row, and so came back empty. It now keeps that of insertion (`unmarked`).

## Tests
`TestAnAcceptedRowIsNotExportedAsAnInsertionOnceItsDeletionIsSuggested` and `TestARowThatWasInsertedAndDeletedStaysAnInsertionBesideASuggestion`. The tester's script now keeps the row in each of its cases.

## Cost
Those suggested words are exported in the row with both marks, as they were before. If all is accepted in Word, that row now stays with them, where it went and took them along.
