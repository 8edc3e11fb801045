# unasked-note-2: keys that are saved together can remove a footnote without a question

## How it showed
Found by the author of the fix of unasked-note-1. Backspace over a paragraph's end and on past a footnote, while an earlier edit is unanswered. The note goes, and undo does not bring it back.

## Cause
The editor judges each key alone. The cluster gets them as one patch, and removes every note within a deletion that takes an LF and writes none.

## Fix
When a key deletes a character beside an object that it leaves, the editor notes that on the character. If an edit would have that character within a deletion that takes an LF and writes none, it is left for the next edit.
The object then lies within neither deletion. The note is kept in the draft, and holds for undo too.

## What a random check found
It pressed 3 to 10 keys among six footnotes, and declined every question. With the keys saved together, 115 of 300 runs lost a note before the fix, and 34 with only that.
Nearly all the rest lost it with each key saved alone too: a paragraph whose LF has been deleted goes with the last of its words, notes and all.
The structure now tells where paragraphs' ends were deleted (`deleted_ends`), and the editor asks before such a key. That left about 1 run in 100: [unasked-note-3](unasked-note-3.md).

## Tests
"keys that are saved together remove no footnote that each alone would leave" in `web/browser/undo.test.ts`. "a character that spares an object…" in `web/test/sync.test.ts`. "deleting the last words of a paragraph whose end has gone…" in `web/test/structure.test.ts`.

## Cost
Such keys take one more edit. The question may be asked of a note that would stay, if the deleted end beside it was an earlier paragraph's. A note that one key spared may outlive a later key that was asked about it, if both are saved together.
