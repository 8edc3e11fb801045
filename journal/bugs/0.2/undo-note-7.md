# undo-note-7: redoing new lines and the deletion of a clause at once can leave its footnote

## How it showed
Found by the author of the fix of [undo-note-6](undo-note-6.md), with that fix and without. Paste lines just behind a note, and delete its clause. Undo the deletion. Then undo the paste and redo both, before any of that is saved. The note is on the next line, though it had gone with its clause.

## Cause
By reading: the undo of the paste spares the characters beside the note, and they still do when the redo deletes the whole clause.

## What stayed open at first
No fix was tried, for lack of time.

## Tests
"redoing new lines and the deletion of a clause…" in `web/browser/undo.test.ts`, which was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
