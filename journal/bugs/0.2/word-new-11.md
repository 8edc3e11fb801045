# word-new-11: an exported comment ended at a new paragraph, though its range went on

## How it showed

The author of the fix of [word-new-4](word-new-4.md) found it, with a tester's random files. It came with that fix. A file's comment lost its last words, in the middle of a paragraph, to some that held a `\n`. The list gave it all the new words, and the export only their first line.

## Cause

Such a comment is placed twice: by its own pins for the list, and by the file's anchors for the export. Those are items, and since that fix they stay with their paragraph's heir.

## Fix

The export anchors a comment by its listed range whenever the file's anchors no longer hold all of it (`docx/compose.go`).

## Tests

`TestAnExportedCommentHoldsItsWholeRangeAfterASplit`, in `docx`.

## Cost

None. A comment that has an anchor outside any paragraph keeps the file's anchors.
