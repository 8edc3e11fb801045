# unasked-note-5: a key just after new lines over a footnote can remove it without a question

## How it showed
Found by the author of the fix of [undo-note-4](undo-note-4.md), in 1 of 900 random runs. Write several lines over the words around a note. Once that is saved, but before the page has fetched the structure again, delete across the first new LF.

## Cause
The cluster has handed the note to the end of the first line. The page takes it to be behind the last, and so asks nothing. It usually learns better within half a second.

## Fix
Each object has a `doubt`: the range of all that has been written at it since the cluster's answer. Only an answer that was asked for when all was saved ends that.
A deletion there leaves the characters at its edges and beside its LFs for a second edit, as in [unasked-note-2](unasked-note-2.md), so the note stays whichever line has it. One that takes a whole line of words there is asked about.

A random check showed a second cause. A change that deleted an LF and wrote another was taken to remove the notes within it, so it did not spare them, though it was not asked about either.
If the next key deleted the new LF before that was saved, the note went. Such a change now spares all but the notes of the lines that it takes whole.

A first version spared whole lines too, and asked nothing. A clause that was cut, pasted and cut again then went in two edits, and came back without its bookmarks.
To have no doubt about clauses that are put back mended only some of those runs, and was taken out.

## Tests
"a key keeps a note that it does not ask about…", "deleting an unsaved line that replaced the end before a footnote…" and "deleting a new line that may have been handed a footnote…" in `web/browser/undo.test.ts`.
A random check made two to four changes around a note, and declined every question. It lost a note in 20 of 1,500 runs before the fix, and in none after.

## Cost
More deletions take two or three edits. The question may be asked of a new line that has no note, until the page has fetched the structure again, which it cannot while offline.
Another check cut, pasted, undid and redid whole clauses, and agreed to every question. Of 1,200 runs, 2 ended worse than before, both after a redo of steps that were saved together:
in one a note lay in another place, and in the other two references had lost their target. They are [undo-note-6](undo-note-6.md) and [undo-reference-4](undo-reference-4.md), and have been fixed.
