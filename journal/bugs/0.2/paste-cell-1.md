# paste-cell-1: an offline paste into the first cell of a colleague's new table landed before the table

## How it showed
Noticed by the author of the fix of [undo-table-1](undo-table-1.md). Ada, offline, pastes paragraphs into the middle of one. A colleague makes that one the first cell of a table. When Ada is back, its first words and hers lie before the table.

## Cause
The paste's `leave_table` is sent on a base that has the table. Paragraphs at a table's start looked just like those that undo brings back before one.

## Fix
The editor says when the paragraphs were `parted` from the next. They then stay in any table that it lies in. Whole paragraphs that are pasted at a paragraph's start still land before the table.

## Tests
"paragraphs that were pasted offline into what has become a table's first cell stay in that cell" in `web/browser/undo.test.ts`. `TestParagraphsThatWerePartedFromAFirstCellStayInIt` (removed in 23c5599a).

## Cost
One more field in the API.
