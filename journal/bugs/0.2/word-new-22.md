# word-new-22: a restore deleted a footnote that both versions had

## How it showed

An independent check of the fix of [word-new-6](word-new-6.md) found it, though it is older. A clause that ended with a note was given more words, and a new clause after it. A restore took away both, and the note.

## Cause

The note lay after the added words. The comparison deleted those, the `\n` and the new clause in one patch, which takes the objects within it.

## Fix

A restore puts every item where the earlier version had it: see [word-new-19](word-new-19.md), which also has the cost. So it brings back the notes, links and bookmarks of a deleted clause too.

## Tests

`TestARestoreKeepsANoteThatBothVersionsHad`, in `docx`.
