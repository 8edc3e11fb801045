# word-new-41: a restore brought back words without their note, if others near them were deleted meanwhile

## How it showed

A tester's random histories of a restore beside another edit had a few, 4 of 900, in which a note did not come back. In some that is right, since the other edit deleted the note's own words.
The author of the fix of [word-new-35](word-new-35.md) counted only those in which the restore wrote the word before the note again: 13 of 6,000.

## Cause

The pins of a note that has been cut still lie where it was. A deletion around that place cut it a second time, and the restore, which had not seen that, undid only the first cut.

## Fix

A cut leaves out the names that are cut already (`withoutGone` in `structure/struck.go`). That cured 6 of the 13. In the others the note had gone with no cut at all: [word-new-42](word-new-42.md). Now none is left.

## Tests

`TestARestoreBringsBackANoteThoughTheWordsAroundItsPlaceAreDeletedMeanwhile`, in `docx`.
Of 400 of the tester's histories on real nodes, one still lacks a note. There the other edit deleted its whole row.

## Cost

None.
