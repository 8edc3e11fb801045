# undo-format-3: undoing a deletion to the text's end loses a colleague's formatting

## How it showed
Found by the author of the fix of undo-format-1. In a document that was not imported, delete from within a clause to the end. A colleague aligns what is left of the clause. After undo no paragraph has that alignment.

## Cause
The last line has no LF to keep its properties, so undo sets them all, and gives each restored LF what it had.

## Still open
No fix has been tried. Undo would have to tell others' changes to the last line from its own, and carry them to the first restored paragraph. The random check's colleague leaves that line alone.

## Tests
"undoing a deletion that reached the text's end keeps a colleague's formatting of the last line" in `web/browser/undo.test.ts`, which is expected to fail.
