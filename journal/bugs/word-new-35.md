# word-new-35: a restore that joins a split clause can lose its note

Still open.

## How it showed

The author of the fix of [word-new-33](word-new-33.md) found it with a tester's random histories, in one of 900. It is older than the fix of [word-new-19](word-new-19.md).
A clause was split, and its note stayed with the first half. A restore joined the halves, while somebody deleted the second and typed it again. The note was gone.

## Cause

The restore keeps the second half's last characters, and pins the note there. Those are deleted, so the note lies behind the retyped half, beside the mark of a deleted paragraph, and is taken for one of that paragraph's.
The deletion marks that paragraph as struck, though it cuts no item: at its base the note was at a stand-in in the first half, which the restore removes.
No fix has been tried, and that of [word-new-37](word-new-37.md) does not help.

## Tests

`TestBugARestoreThatJoinsAClauseLosesItsNoteIfTheSecondHalfIsRetypedMeanwhile`, in `docx`.
