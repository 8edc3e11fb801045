# undo-note-1: undoing a deletion over a footnote moves the note (open in part)

## How it showed
Found by the author of the fix of unasked-note-1. Delete words on both sides of a footnote, within one clause, and undo. The note is then at the end of the restored words.

## Cause
The note outlives the deletion. Undo writes the words anew, and new text lies before all that was deleted there.

## Fix
The new operation `move_object` pins an object anew, as a move of its clause does, with any bookmark or link that holds only it. A reference finds a note by that bookmark.
Undo remembers each object with the character beside it, and sends the operation when it brings that back. It leaves an object whose paragraph a colleague has deleted or moved since, if the page saw that.

A first version remembered only the character before. A random check of 3 to 10 keys among six footnotes, all undone, then misplaced or lost a note in about 40 of 300 runs. It now does in 1 to 3.
Most of those lose it by writing an LF just before it ([unasked-note-3](unasked-note-3.md)). One put two neighbouring notes together, when every key was undone before any was saved.

## Tests
"undoing a deletion over a footnote…" and the next in `web/browser/undo.test.ts`. `TestANoteIsMovedWithItsBookmark`.

## Cost
One more operation in the API, and nothing new on disk. Each move is one of the 127 times that an item can be pinned anew.

## What stayed open at first
With one character between two notes, press Enter behind the first, delete that character, the LF and the character behind the second, and undo all four before any is saved. The first note is then beside the second.
"undoing unsaved keys between two footnotes…" in `web/browser/undo.test.ts` shows it. No fix of this was tried.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
