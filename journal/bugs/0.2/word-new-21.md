# word-new-21: a clause that one patch moves loses its notes and bookmarks

## How it showed

An independent check of the fix of [word-new-4](word-new-4.md) found it, though it is older. One patch turned the clauses A B C D into D A B C, and the notes of A, B and C were gone.

## Cause

Old lines are matched with new ones in order, and the first equal pair was taken, so all that D passed counted as left out. Items keep the order of the import, so they cannot follow a clause past others.

## Fix

A first attempt matched as many equal lines as are in order (`structure/succession.go`), which left only the moved clause without its own.
Now an edit that deletes a whole clause and writes its words elsewhere, in any of its patches, retires the clause's items and pins copies to the new words (`structure/carry.go`, `copy.go`).
A copy has its item's Order but a name of its own, so nothing that was said of the old one applies to it, and it is free of the import's order. Of the copies that concurrent moves make, one counts.

Stand-ins were considered first. But the item's own pins would still lie at the old place, and the next edit there would take the item back.

## Tests

`TestAMovedClauseKeepsItsNote`, `TestAClauseThatTwoSitesMoveHasOneNote` and `TestItemsFollowTheirClausesThroughRandomMovesAndSplits`, in `docx`.

## Cost

Two new uses of pins in format 9. An edit that deletes, moves or splits a clause with items reads the document's stand-ins and cuts once: on a busy machine, 0.2 ms after 100 such deletions and 5 ms after 2,000.
A clause that is reworded as it is moved is still a deletion and a new clause, and so is one that is cut in one edit and pasted far away in another.
The export of a pending suggestion does not show the copies of a moved clause, so Word's acceptance of a move loses the notes that ours keeps.
