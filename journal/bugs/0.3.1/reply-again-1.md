# reply-again-1: an unchanged file changed the list after we had edited a table (partly fixed)

**Found by** the project's random negotiations over a table.

**How it showed.** The file that we sent came back unchanged. A pending change of theirs was dropped, or its deletion grew over our words.

**Cause.** The sent file had the change in another form, and the reply took that over. Mostly we had written in a row that they would delete, or given it a cell.
And a change that had to be recorded again was cut as the file showed it, where two by one author and date are one.

**Fix.** A row is tracked as deleted only if all of it is. If Word would still give another result for their change than accepting it here, the turn names it and is refused: see [turn-cells-2](turn-cells-2.md).
A change that is recorded again keeps its extent, ID, author and date (`reply_identity.go`). If the table no longer allows that extent, the new suggestions say that they take its place.

**Options that lost.** Keeping the list whenever the same bytes come back would leave the bug for a file that was saved again.

**Cost.** Those refusals.

**Left.** [turn-edges-1](turn-edges-1.md).

**Test.** `TestTheLawsOfANegotiationHoldInATable`, `TestATurnNamesTheirDeletionOfARowThatWeHaveWrittenIn`. `TestRandomDealsBreakNoLaw` compares IDs too.
