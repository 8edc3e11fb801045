# revert-restored-1: after a restore, a revert doubled the words that the author had replaced

Found by comparing builds for [revert-dropped-1](revert-dropped-1.md). It is older than that fix, and needed no fault.

## How it showed
An agent replaced "30 days" with "45 days". A restore, or a person, changed "45" back to "30". A revert of the agent's work then gave "3030 days".

## Cause
A restore changes only what differs, so " days" was still the agent's. The revert [looked for the old words](history-new-4.md) only in the text without the author's characters, where they were not whole.

## Fix
It first looks for them in the text as it stands. If they are there, and somebody else has written some of them since, it proposes nothing within them.
Of 6,000 random histories of up to three edits and a restore, a revert made the text longer in 3,871, and does in 81. It changed the text at all in 4,568, and does in 1,384.
Two of those are new, by revert-dropped-1's rule for an insert beside a replacement.
Of 30,000 histories of two authors' edits, with no restore, 14 have changed. In each, words that stood there already are no longer repeated.

## Test
`TestUndoingSparesWordsThatAreBackWithSomeOfTheAuthorsCharacters`.

## Cost
A read of what is left of a replacement, if that is shorter than the old words, and a search of the history where they are found.
That is one search for each such place, and a retry starts anew. On a crowded machine a tester's revert of 2,000 restored places took 2.4 s, one of 4,000 got 503 once, and one of 9,000 got 503 three times of three. It took 0.3 s before, but doubled the words.

## Still open
A restore compares texts, and does not know whose a character is. It can keep a space or a word that the author inserted, and delete its like beside it. A revert then proposes to take out the one that was kept.
If that is a line's end in a table, accepting it joins two cells. Some such cases came with [revert-dropped-1](revert-dropped-1.md#cost).
Where a word recurs, the restore can also put it back away from its place, and a revert proposes it again. The reviewer sees either in the suggestion.
No fix was tried for these. `TestUndoingSparesAnInsertThatARestoreKeptInPlaceOfItsLike` shows the first.
