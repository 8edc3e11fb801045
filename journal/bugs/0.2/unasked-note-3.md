# unasked-note-3: a new line just before a footnote whose words have gone can remove it

## How it showed
Found by the author of the fix of unasked-note-2, with a random check. Delete a paragraph's end, and all from the character before a footnote up to there. Press Enter at that place. The note goes, without a question. An undo that writes an LF there can do the same.

## Cause
The new LF lies before all that was deleted, so the note comes to lie at a paragraph's start, beside the mark of its own deleted paragraph. That is how the notes of a deleted paragraph look.
Most notes are handed on to the new LF's line. One that a bookmark holds, or that began its paragraph, is not.

## A first attempt
The editor was made to follow such a note as the cluster does. That took the random check's losses from 7 in 300 runs to 7 in 600, but not this case: the page cannot tell that a note's character was deleted before it last fetched the structure.

## Fix
If a patch ends with an LF, and reaches to where an item's own paragraph's was deleted, the cluster hands the item to one of the lines before that LF (`losesAllWords`). A bookmark's two ends go with it.

## Tests
`TestANoteOutlivesANewLineWhereItsParagraphsEndWasDeleted`, and "Enter where a footnote's words and its paragraph's end were deleted keeps the note" in `web/browser/undo.test.ts`.

## Cost
Such a patch reads what has become of all the document's items. Nothing is new on disk.
