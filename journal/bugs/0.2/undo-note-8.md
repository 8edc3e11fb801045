# undo-note-8: undoing words that were typed in the place of a clause can remove its footnote

## How it showed
Found by the author of the second fix of [undo-note-5](undo-note-5.md), in 1 of 400 random runs, with and without that fix.
Delete the character before a note, then its clause with its end, and type there, all before any of it is saved. The note stays, behind the typed words. Undo those, and it is gone, with no question. Undoing the rest does not bring it back.

## Cause
The typed words are the last of a paragraph whose LF has gone, so the cluster removes its objects with them. Undo takes care of objects only in a step that wrote an LF.

## What stayed open at first
No fix was tried, for want of time.

## Test
"undoing words that were typed in the place of a clause…" in `web/browser/undo.test.ts` was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
