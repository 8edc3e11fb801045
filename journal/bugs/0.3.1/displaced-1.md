# displaced-1: one turn in a hundred was refused (partly fixed)

**Found by** the random deals. The fixes of [K3](K3.md) and [turn-cells-2](turn-cells-2.md) caused it: they refuse a turn that would show an undecided change of theirs as rejected.

**How it showed.** 1,871 of 149,972 turns got 409. We had moved a clause with their insertion, or written in a row that they would delete. A test skipped a check whenever the product named such a change, so three failing seeds passed.

**Cause.** A file can be decided our way, their way, or with everything accepted. The writer placed words for the first two only. Their insertion in our moved clause belongs at the new place in the third alone, and nothing could say that.

**Fix.**

- Their insertion lies within our `w:moveTo`, so it is there only if both are accepted. A paragraph's end has both marks. In a moved note their changes stay theirs, and go with its mark.
- With that, words can be tracked for any set of the three ways (`trackedFor`). Words and a cell's last end are written where each way needs them. So their deletion of a row that we wrote in also shows our words going where accepting it here puts them.
- A row that others cut in two is joined again, or else written as two.
- A comparison holds a table with pending words in place, if no more need change for that. It used to take a clause that passed the table for a move of the table.
- Words that they would delete in a moved clause are our insertion too. Rejecting everything left them alone at the new place.
- A check that fails with no change at its place now blames every change of paragraphs, so the turn is refused. It used to go out. No deal has reached that, so it has no test.

**Options that lost.** Leaving their insertion among the struck words keeps both laws in any editor, but Accept All leaves it there alone. With our move as the inner mark, LibreOffice shows their word under our name, as if we had agreed to it.

**Cost.** The file may show their change reaching further than they wrote it. It comes back with its own extent and ID. No format changes. Word was not tried, and the move has no ranges or `w:moveFrom`; LibreOffice was tried.

**Left.** See [turn-edges-1](turn-edges-1.md) for the counts. A row has room for one insertion and no move, so their new row in a table that we moved still gets 409. So, rarely, does a change that pulls agreed words into a new row of theirs.

**Test.** `TestTheirChangesGoOutUndecidedInAClauseThatWeMoved`, `TestTheirDeletionOfARowThatWeHaveWrittenInGoesOutUndecided`, `TestAReferenceThatTheirDeletionOfARowCarriesAlongStaysOne`, `TestTheirInsertionInAMovedClauseByOutsideTools`, and `playFiveRounds` with no skip.
What is left has `TestBugATurnCannotShowTheirNewRowInATableThatWeMoved`.

## turns-3: LibreOffice keeps one of the two marks (open)

A tester of this fix found it. LibreOffice shows such an insertion as only theirs. Accept All and Reject All are right there, but rejecting just our move leaves their word in both places. The second comes back as a suggestion.

In LibreOffice a character has one insertion and one deletion. So whatever is there once all is accepted is also there in our way or in theirs, and no file can be right in all three.
The other choices are the two that lost above, and the refusal. Test: `TestBugRejectingOnlyOurMoveInLibreOfficeLeavesTheirInsertionTwice`.

## turns-14: their comment stayed behind

The same tester found it. A comment on only their insertion has an empty range here, which does not move with the clause. It now goes out on the pending words that have its cover.
Test: `TestTheirCommentOnTheirInsertionFollowsAClauseThatWeMoved`.
