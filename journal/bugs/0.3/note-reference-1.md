# note-reference-1: a reference in a note was shown as `1(a)`, and went out as `(a)`

## Cause
`update_references` rewrote the words in the note's slice. An export finds the field in the file by the words that it had, so it then left the field alone.

## Fix
A note's references keep the file's words. An update only marks them as checked, and views and exports work out the same value from the same words.

## Test
`TestAnUpdatedReferenceInANoteIsShownAsItGoesOut`.
