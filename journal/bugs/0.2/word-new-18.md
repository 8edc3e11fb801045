# word-new-18: splitting a clause moved its footnote to another sentence

## How it showed

An independent check of the fix of [word-new-4](word-new-4.md) found it. It came with that fix. " Risk passes." was replaced by "\nRisk passes.", and the note after those words stayed in the first paragraph.

## Cause

All of an old line's notes went to the end of the one new line that was taken for it.

## Fix

Of the pieces that a line is split into, an item goes to the one that ends with the most of the words before it (`structure/succession.go`).

## Tests

`TestANoteStaysAfterItsWordsWhenItsClauseIsSplit`, in `docx`.

## Cost

Up to 30 lines' ends are compared for each item that is handed on. A note also goes to an added clause if only that ends with the note's word.
