# hidden-moved-1: moving a clause sent its hidden note out in a clean export

## How it showed

A tester of the clients and connectors found it. A clause ended with a hidden drafting note. The clean export had the note after the clause was moved, quoted in a replacement, or deleted and brought back by a revert.

## Cause

Words that are written again take the format of their new place. The fix of [word-new-2](word-new-2.md) also turns `hidden` off for any that replace hidden ones, even if they are the same.

## Fix

An edit that deletes hidden words looks for them in the text that it leaves around its patches, and hides them there with a layer (`structure/hidden_again.go`).
If they are under 12 bytes, also stood there as visible words, or have become more frequent, the words around them must match too. So agreed words are not hidden for reading like a note.
If they are not found, it leaves a pin with the fingerprint of the deleted line and their offsets. A patch that writes that line again there, or nearby, hides them and removes the pin.

The author's random edits also showed that words which a rewrite put before a clause's hidden start were hidden. They are now visible.

## Tests

In `docx`: `TestHiddenWordsThatAreWrittenAgainStayHidden` (removed in 2b9baf69), `TestVisibleWordsAreNotHiddenForReadingLikeHiddenOnes` (removed in 2b9baf69), `TestWordsThatARewritePutsBeforeAHiddenStartOfAClauseAreVisible` (removed in 2b9baf69) and `TestHiddenWordsAreNeverReadAndNeverLostThroughRandomEdits`.

Of 1,000 random histories of eight edits, 807 made a note visible without the fix, and none with it. One hid visible words either way.
With two concurrent edits at each step, 930 made a note visible without it, and 45 with it. Eight hid visible words without it, and 11 with it.

## Cost

A deletion of a paragraph, or at a change of format, now reads some thousands of characters around it, as an insertion did. A patch that writes 12 bytes or more looks for the pins.
The pin is of the kind that remembers cells, and earlier builds pass it over. An edit that adds one counts as a change of structure.
Whoever deletes a line with hidden words and writes just the same there gets them hidden, within the limits of [hidden-moved-2](hidden-moved-2.md). Other formats, such as bold, do not follow a move.

## Still open

A note is visible after a patch that quotes it whole and changes a word in it, after a cut and a paste over 4,096 characters apart, or after some concurrent rewrites. `TestBugAHiddenNoteStaysHiddenWhenItsClauseIsPastedFarAway` (removed in 2b9baf69) shows the second.
The first cannot be told from new words written over a note, which must go out. For the second, each insertion would have to look through the whole text, which was not tried.

Since [hidden-moved-2](hidden-moved-2.md), a note that is no sentence in square brackets is also visible if it is written again beside other words, or deleted alone and put back: `TestBugAHiddenNoteWithoutBracketsStaysHiddenWhenTheWordBesideItChanges` (removed in 2b9baf69). The first fix hid those, and agreed words with them.

## Since 0.3
Hidden words are [not in the text](../../decisions/word-on-sheets.md), so no patch can write them again. `TestHiddenWordsAreNeverReadAndNeverLostThroughRandomEdits`.
