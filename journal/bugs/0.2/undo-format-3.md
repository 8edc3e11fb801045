# undo-format-3: undoing a deletion to the text's end lost a colleague's formatting

## How it showed
Found by the author of the fix of undo-format-1. In a document that was not imported, delete from within a clause to the end. A colleague aligns what is left of the clause. After undo no paragraph had that alignment.

## Cause
The last line has no LF to keep its properties, so undo set them all, and gave each restored LF what it had.

## Fix
The editor notes how the step left the last line. What others have changed there since goes to the first restored paragraph, which has that line's words.

## Tests
"of a deletion that reached the text's end keeps a colleague's formatting of the last line" in `web/browser/undo.test.ts`.

## Cost
None. A change that the page has not shown yet is still lost ([undo-format-5](undo-format-5.md)).
