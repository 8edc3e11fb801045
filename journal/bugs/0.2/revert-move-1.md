# revert-move-1: reverting a clause's move destroyed its footnote

Found by a tester of the clients and connectors, in 1863579b. It needed no fault.

## How it showed
An agent moved a clause in one edit of two patches, and its note and bookmark followed. After a revert the text was as before, but the note was gone, and references to the clause had no target.

## Cause
The revert made one suggestion for each end of the move. Items follow a clause only if one edit moves it, or if the edit that writes it again finds a record of its deletion.
Both suggestions were made from the same version, which had no such record, and the deletion took the items in either order.

## Fix
In a document with structure, a revert puts the places between which a whole clause moves into one suggestion (`structure.Moves`).
The tester's script had lost a note in all of 68 reverted moves and swaps in 600 histories. It now finds none in 500.

## Test
`TestARevertOfAMoveKeepsTheClausesNote`.

## Cost
The two ends are accepted, rejected or outdated together. A revert of over 1,000 places is still grouped by number alone, and moves are looked for in its first 2,000 paragraphs.

## A clause that has changed since
An independent check of the fix found that the note was still lost, or left on another clause, if somebody had typed in the moved clause.
Only whole lines with the same words were paired, and the new words cut the line into parts.

A revert now pairs all that it deletes of a paragraph with the line that it writes with the same words, or else with over half of them (`structure/moveback.go`).
Those places are one suggestion, whose pin `MovesBack` lets the items follow. Other edits lack that pin, since they could have such patches by chance.
`TestARevertOfAMoveKeepsTheNoteOfAClauseThatHasChangedSince` shows it.
Of 1,000 random histories of moves, later edits and a revert, 358 had lost or misplaced a note or a bookmark, and 34 do now.

It costs one pin with no data for each such clause, of a kind that earlier builds pass over. One revert pairs up to 100 clauses so.

A tester of that fix found that it took the note and the bookmark of another clause, if the moved one had come into that clause's paragraph and was the longer.
Items before or after the deleted words now stay, unless their other end is among those. `TestARevertOfAMoveLeavesTheNoteOfTheClauseThatItWasMovedInto` shows it.

## Still open
Those 34 are the price: if somebody has replaced the moved clause's first or last word, a note or a bookmark beyond the new word can stay with it, as it did at first.
If the mover also joined the clause to another, or reworded much of it, the revert can still lose the note or leave it on a neighbour.
Of 500 histories that also had joins and rewordings, 38 do, against 184 before, and none of the 500 has become worse.
Pairing a line by its words with one of several that its own patch writes was tried. It gave both notes of two joined clauses to the longer one, and was taken out.
`TestARevertKeepsTheNoteOfAClauseThatWasMovedIntoAnother` shows it.
