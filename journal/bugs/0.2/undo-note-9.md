# undo-note-9: several redos that are saved together can remove a footnote

## How it showed
Found by the author of the second fix of [undo-note-5](undo-note-5.md), in 1 of 600 random runs, with and without that fix.
A note follows a line's first character. Delete that character, the LF before it, and the rest of the line with its end, and press Enter. The note stays. Undo all four, and redo them at once. The note is gone, with no question.

## Cause
The redos are saved as one patch, which replaces the whole line and the LFs on both its sides with one LF. The cluster removes the line's objects. Why the page spares nothing was not traced.

## What stayed open at first
No fix was tried, for want of time.

## Test
"redoing deletions around a note and an Enter at once keeps the note" in `web/browser/undo.test.ts` was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
