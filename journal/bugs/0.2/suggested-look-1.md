# suggested-look-1: a pending suggestion was exported with the wrong cells or levels

Found by a tester of the clients and connectors.

## How it showed
Accepting the tracked change in the file gave another contract than accepting the suggestion here.
The revert of a deleted row went into the next row's first cell. A deleted heading came back at the level of the clause below it. Two clauses that a patch swapped all got the first one's level. A deleted row stayed, empty.

## Cause
The export gave every new paragraph the properties and the cell of the first one that the patch touched. Acceptance here chooses a model for each, or uses the marks that a revert brings.

## Fix
The export asks what each new `\n` would end (`structure/new_ends.go`), by the code that completes an edit.
Word keeps the end of a cell whatever is decided, so a patch over several cells is written as a change in each (`docx/cells.go`). A row that goes whole is marked as deleted.
A suggestion that would give a table other cells in any other way is a comment that quotes it.

## Tests
`suggested_test.go`, in `docx`. Its random test accepts and rejects the export, and also ran with 3,300 seeds. One of those failed, by [a fault of plain edits](table-values-2.md). The export is judged by importing it again, and not by Word.

## Cost
A suggestion over several cells is several tracked changes.

## Still open
The contract asks for tracked changes, and such a comment cannot be accepted in Word. `TestTheRevertOfADeletedRowIsExportedAsATrackedRow` shows it.
Tracked insertions of rows were not built: the items and the other suggestions at that offset could fall into the new row, as in [word-new-39](word-new-39.md), and be lost with its rejection.

A tester of the fix found that a suggestion within one cell is such a comment too, if it deletes or moves the cell's last paragraph with its `\n`, and the new last one looks different.
Before the fix that was a tracked change, whose acceptance in Word silently gave the wrong look, so the fix was kept. Tracking the change of look as well was not tried.
`TestDeletingACellsLastParagraphOfAnotherLookIsExportedAsATrackedChange` shows it.

## Since 0.3
A suggestion goes out as [the difference of two sheets](../../decisions/word-on-sheets.md), with tracked rows and properties of paragraphs. Word cannot track a column, so those stay comments.
