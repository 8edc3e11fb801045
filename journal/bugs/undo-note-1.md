# undo-note-1: undoing a deletion over a footnote moves the note

## How it showed
Found by the author of the fix of unasked-note-1. Delete words on both sides of a footnote, within one clause, and undo. The note is then at the end of the restored words.

## Cause
The note outlives the deletion. Undo writes the words anew, and new text lies before all that was deleted there.

## Still open
No fix has been tried. The API has no operation that moves a note.

## Tests
"undoing a deletion over a footnote leaves the note in its place" in `web/browser/undo.test.ts`, which is expected to fail.
