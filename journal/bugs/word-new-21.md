# word-new-21: a clause that one patch moves loses its notes and bookmarks (open)

## How it showed

An independent check of the fix of [word-new-4](word-new-4.md) found it, though it is older. One patch turned the clauses A B C D into D A B C, and the notes of A, B and C were gone.

## Cause

Old lines are matched with new ones in order, and the first equal pair was taken, so all that D passed counted as left out. Items keep the order of the import, so they cannot follow a clause past others.

## What was tried

As many equal lines are now matched as are in order (`structure/succession.go`), so only the clause that moved loses its own. To keep those too, items would have to change their order.

## Tests

`TestAMovedClauseLeavesTheOthersTheirNotes` and `TestBugAMovedClauseLosesItsNote`, in `docx`.
