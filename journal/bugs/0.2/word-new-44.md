# word-new-44: a note that has gone comes back on the next clause

Found by a tester of the fix of [word-new-43](word-new-43.md), in 2 of 852 random histories. 1863579 has it too.

## How it showed
A clause began with a note. The next clause was joined to it and deleted, then its own words, then its `\n`, and the note was gone. The following clause was reworded, and had the note at its start.

## Not fixed
Once its paragraph has lost its `\n` and its last words, the note is not cut. It is only hidden, by lying beside a struck mark at a paragraph's start.
That is how it returns when its own words are typed again. New words before the mark bring it back too.

A fix was tried, and undone. A patch that deleted a paragraph's `\n` removed the pins of the objects that were hidden at its start. In 8,000 random histories of six edits, a note then came back in 45, against 60.
But a tester of the fix found that it lost the note for good, if the next clause was deleted before the words were typed again. That is worse than a note too many.
`TestRetypedWordsHaveTheirNoteOrListItThoughTheNextClauseWasDeletedMeanwhile` guards against it.

## Test
`TestANoteThatHasGoneDoesNotComeBackOnTheNextClause` is expected to fail.

## Since 0.3
A note whose character has gone is loose, and listed. `TestANoteThatHasGoneDoesNotComeBackOnTheNextClause`.
