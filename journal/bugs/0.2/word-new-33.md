# word-new-33: a restore lost the note of a clause that nobody had deleted

## How it showed

An independent check of the fix of [word-new-19](word-new-19.md) found it. One patch swapped two clauses. Somebody then deleted one of them, while a restore undid the swap. The other clause came back without its note.

## Cause

The pins of a moved item stay where it once was. The deletion of the words there named it in its cut, and the restore brought it back under that name.

## Fix

A cut leaves out the names that are retired (`withoutGone` in `structure/struck.go`).

If the restore writes the deleted clause anew, its words come back, as after any concurrent move, and now its note comes with them.

## Tests

`TestARestoreOfASwapKeepsANoteThoughTheOtherClauseIsDeletedMeanwhile`, in `docx`.

## Cost

A deletion that cuts items reads the document's cuts once, as nearly all such deletions did already.
