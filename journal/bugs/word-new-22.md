# word-new-22: a restore can delete a footnote that both versions had (open)

## How it showed

An independent check of the fix of [word-new-6](word-new-6.md) found it, though it is older. A clause that ended with a note was given more words, and a new clause after it. A restore took away both, and the note.

## Cause

The note lay after the added words. The comparison deletes those, the `\n` and the new clause in one patch, which takes the objects within it.

## What was tried

Nothing yet. The history does not say which objects a version had.

## Tests

`TestBugARestoreDeletesANoteThatBothVersionsHad`, in `docx`.
