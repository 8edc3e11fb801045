# word-new-37: a restore beside a second swap of two clauses lost a note

## How it showed

An independent check of the fix of [word-new-33](word-new-33.md) found it. It is older than that fix.
One patch swapped two clauses, and another swapped them back. A restore that had not seen the second went back to before the first. A clause kept all its words but lost its note, in 7 of 16 tries.

## Cause

The first swap retires the note and pins a copy, which has a name of its own (`structure/copy.go`). The second rewrites the copy's words, and leaves a stand-in under the copy's name.
The restore removes the copy and pins the note under its first name, which that stand-in does not have. The new pin is on words that the second swap deletes, so it lies behind all that was written, beside a deleted paragraph's mark.
If the restore's words come first, the note falls to the paragraph before that. If they come last, that paragraph has a mark of its own, so `items` takes the note for one of a deleted paragraph's. The edits' keys decide.

## Fix

A restore pins an object that is now a copy under the copy's name (`underPresentNames` in `structure/restore_items.go`). So concurrent stand-ins and cuts still find it.
In 2,500 random histories of a restore beside swaps, splits and deletions, 71 had lost a note, and 15 had brought back one that was deleted meanwhile. Now none does.

Links, bookmarks and fields still go back to their earlier names, since their order within a group matters. That was [word-new-38](word-new-38.md).

## Tests

`TestARestoreOfASwapKeepsANoteThoughTheClausesAreSwappedBackMeanwhile`, in `docx`.

## Cost

An item can be copied 127 times. A restore no longer takes an object's count back to what it was.
