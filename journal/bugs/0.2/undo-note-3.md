# undo-note-3: undo puts a footnote in the wrong place

## How it showed
Found by a tester of the fix of [undo-note-1](undo-note-1.md), which brought in all three cases.
1. An undo waited offline while a colleague moved the clause. It then took the note out of that clause.
2. `move_object` met a move or a deletion of the clause at another site. The note was left on the next clause.
3. Delete was pressed several times behind a note. Undo put the note before the last of those letters.

## Cause
1. The page looked for such a move only when the undo was made.
2. The note's copy belonged to no paragraph, so it outlived its own.
3. Each key remembered the note just before its letter, and the last won.

## Fix
1. A waiting `move_object` is dropped if someone else deletes anything in or beside its line. A draft does not hold it.
2. Within its paragraph, the copy keeps the item's source, and goes when that paragraph is deleted.
3. In one undo, the earliest memory of an object wins.

## Tests
"an undo that waits to be saved…" and "undoing several Deletes…" in `web/browser/undo.test.ts`. `TestANoteThatIsMovedWithinItsClauseGoesWithThatClause`.

## Cost
If the operation is dropped, or the page is reloaded before it is sent, the note stays behind the restored words.

## Still open
The second case remains if the other edit deletes the LF before the clause and not its own: `TestAMovedNoteIsListedIfItsClauseGoesWithTheEndBeforeIt`. It was also seen when that edit was planned as a structure request. By reading, it remains too for a note with no source, as after a move of its clause.
The copy would have to record the name that it came from, and go when that is cut. That was not built, for lack of time. `move_object` was kept, since without it every undo over a note misplaces it.

## Since 0.3
The note is on the list *To check*. `TestAMovedNoteIsListedIfItsClauseGoesWithTheEndBeforeIt`.
