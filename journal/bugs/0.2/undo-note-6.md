# undo-note-6: undoing and redoing two steps at once moved a footnote to the next line

## How it showed
A cost of the fix of [unasked-note-5](unasked-note-5.md), found by its author in 1 of 1,200 random runs. Paste lines just before a note and delete the last of them. Undo both steps and redo both, before any of that is saved.

## Cause
Together the four delete some lines and write the same again. Characters there spared the note, so the old LF went in one edit, and the words before it in another. The note was left behind the new LF.

## Fix
A change that writes the same lines again is sent whole.

## Tests
"undoing and redoing two steps at once…" in `web/browser/undo.test.ts`.
Of 2,400 random runs that cut, pasted, undid and redid whole clauses, 6 ended better with this fix and that of [undo-reference-4](undo-reference-4.md). Two of those had lost a note.
In one other, a note is now on the first of some pasted lines, where it was on the last before the undo. It is on the first, too, if the paste is saved by itself.

## Cost
None is known, besides that run.
