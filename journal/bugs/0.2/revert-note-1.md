# revert-note-1: the revert of a clause that was deleted in two edits lost its note (open in part)

Found by a tester of a fix of [word-new-44](word-new-44.md). It is older than that.

## How it showed
Somebody deletes a clause's words, and then its `\n`, or the other way round. They are reverted. The words are back, and the footnote is not.
If one patch deleted the clause, the note is back. A restore of the earlier version brings it back too.

## Cause
Only a patch that deleted a whole line left a record of its items. Here neither does, and the second one cuts or hides the note.

## Fix
A patch that deletes all of a clause's words, and no `\n`, leaves a pin with their fingerprint and the places of their items (`structure/emptied.go`). It also does so if the clause has been joined to a neighbour.
The items stay, for whatever is typed there. An edit that writes the line again gets copies of those that have gone since, or that it would leave behind with no words.

## Tests
`TestARevertBringsBackTheNoteOfAClauseThatLostItsWordsAndItsEndToTwoEdits`, and in `docx`, `TestAClauseThatLostItsWordsAndItsEndToTwoEditsIsPutBackWithItsItems`.
Of 4,000 random histories of deletions, joins and retyping, 350 changed. In 14 of those some step has fewer items than before, or two notes together, and they were read.
In most, an item had gone back to its own clause, and a later edit deleted that or rewrote it into another. In one, the clause was pasted elsewhere and took its note, so that the words had none when they were also retyped in place.
In another, a note that had come back on the wrong clause ([word-new-44](word-new-44.md)) came back with that clause again.

## Cost
One pin for each such deletion, of a kind that earlier builds pass over. The format is the same. One edit does this for 100 clauses, of up to 100 items each.
Deletions that earlier builds made have no such pin.

## A second fix
A tester of the fix found that it lost a note which had been kept before: a rogue deletes a clause's words, pastes them there as a line, and is reverted.
The note went from the empty paragraph to the pasted line, which the revert took away. Items now stay in an empty paragraph, as they did before the first fix.
`TestARevertKeepsTheNoteOfAClauseWhoseWordsWereCutAndPastedAsALine` shows it.

Never moving items that are still there was tried first. That left the note on the clause before, if the `\n` before the clause had been deleted, and failed both tests above.

The tester's random histories were run against the build before the first fix. Of 995, the first fix had made 6 wrong that were right. Of 1,606, with the second, 116 were better and 1 was wrong that had been right (see below). Two more, which were wrong already, gained another fault. In 43 the two runs' texts differed, and they were not judged.

## Still open
If the words themselves went in parts, or were changed before the clause was deleted, no record has the fingerprint of the words that the revert writes, and the note is still lost.
Finding the items by the dead marks at that place was considered, and not built: those do not say whose deletion they are of, so a note that somebody else had deleted could come back on the wrong clause.
`TestARevertBringsBackTheNoteOfAClauseWhoseWordsWereDeletedInParts` shows it.

A clause that is pasted elsewhere takes its note along. If it is then changed and deleted there, a revert loses the note in the same way. Where somebody had joined its first place to the clause before, the note was kept before the first fix.
`TestARevertBringsBackTheNoteOfAClauseThatWasPastedElsewhereChangedAndDeleted` shows it.

If plain edits take such a cut and paste back, step by step, the note stays on the clause before the place of the paste. Before the first fix it was lost.
`TestAClauseThatIsCutAndPastedAsPlainTextHasItsNoteListed`, in `docx`, shows it. No fix was tried for it.
