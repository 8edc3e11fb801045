# undo-table-8: lines that replace a table and all after it are put in a cell, but not by redo

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). In a document that is no Word file, select from a table's start to the text's end, and paste two lines of plain text. They lie in a cell. After undo and redo they are ordinary paragraphs.

## Cause
By reading: the cluster gives new lines the cells that they replace. Redo replaces the table that undo made, and asks for the old one's cell, which has gone.

## What stayed open at first
The fix of [undo-table-5](undo-table-5.md) mended the undo, but not this. Nothing more was tried.

## Tests
"redo gives lines that replaced a table…" in `web/browser/undo.test.ts`, which was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
