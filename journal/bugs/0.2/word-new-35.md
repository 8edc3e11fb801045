# word-new-35: a restore that joined a split clause could lose its note

## How it showed

The author of the fix of [word-new-33](word-new-33.md) found it with a tester's random histories, in one of 900. It is older than the fix of [word-new-19](word-new-19.md).
A clause was split, and its note stayed with the first half. A restore joined the halves, while somebody deleted the second and typed it again. The note was gone.

## Cause

The restore keeps the second half's last characters, and pins the note there. Those are deleted, so the note lies behind the retyped half, beside the mark of a deleted paragraph, and is taken for one of that paragraph's.
The deletion marks that paragraph as struck, though it cuts no item: at its base the note was at a stand-in in the first half, which the restore removes.

## Fix

An object's pin says so if a restore has brought it from another paragraph (`addItem` in `structure/restore_items.go`). Its paragraph's being struck then does not keep it from the words that were written in its place.
A deletion that has seen it still cuts it by name: see [word-new-42](word-new-42.md).

## Tests

`TestARestoreThatJoinsAClauseKeepsOrListsItsNoteThoughTheSecondHalfIsRetypedMeanwhile`, in `docx`.
In 6,000 random histories of a restore beside another edit, this and the fixes of [word-new-41](word-new-41.md) and -42 left one in which a note that both sides had was gone. There the restore put it into a clause that was deleted whole.

## Cost

One more byte at the end of such a pin. The pins of earlier builds lack it, and are read as before.

## Still open

That one history is a loss: an edit had parted the note from its clause, so whoever deleted the clause saw the note outside it, and the restore put it back inside.
`TestANoteThatARestoreReturnsToAClauseWhichIsDeletedMeanwhileIsListed` shows it.

A fix was tried, and undone. A restore gave that byte to every object that it pinned anew, and only a cut or a removal could take such an object away.
No note was then lost in 24,000 random histories, against 14 in 10,000 before. But a tester of the fix found a commoner bug in it, with nothing concurrent.
A clause that is deleted in two edits, its `\n` first, makes no cut. So after any restore that had touched it, its note went to the next clause, in 20 of 24 cases.
`TestANoteGoesWithARestoredClauseThatIsDeletedInTwoSteps` guards against that.

## Since 0.3
The note is on the list *To check*. `TestANoteThatARestoreReturnsToAClauseWhichIsDeletedMeanwhileIsListed`.
