# reword-note-1: rewording a clause and dropping the next destroyed its footnote

Found by a tester of the clients and connectors.

## How it showed
A guarded replacement, such as MCP's `rewrite`, changed "Seller" to "Buyer" in one clause and left out the next. The kept clause lost its footnote, and took the dropped one's note and level, 48 times of 48.
Adding a clause moved the note to the new one. Swapping two that were quoted without the last `\n` destroyed a note. The text was right each time.

## Cause
Lines that differed were compared word by word, across their ends. So the kept clause's full stop and `\n` were matched with its neighbour's, and its own were deleted.
A last line without its `\n` was never equal to the same line with one.

## Fix
`redline.ForEdit` first pairs each old line with the new one that shares most of its words, and compares only within a pair. It keeps the old comparison where that finds words which have gone to another line, as in a split or a join.
Guarded replacements and `import --replace` use it. A restore does not need it, since it brings back the version's structure.

A tester broke the first fix in two ways. A cell that got its neighbour's value was taken for a line that had moved, so among cells the old comparison now stands.
And a join or split that carried over only a line's last word had that word retyped, and lost its note. That now counts as a join or split too.

## Still open
Of that tester's 1,325 random edits, 68 now keep their notes that did not, 5 no longer do, and 113 fail either way. Those that we read move or split a clause, and reword it too.
A later tester found one such in 400: a clause that is moved and split loses its note. In 8 others only the earlier build lost one, so the fix was kept. `TestAClauseThatIsMovedAndSplitKeepsItsNote` shows it, and no fix was tried.
If the quotation stops short of its last `\n`, and the kept clause's last character changes too, the two patches touch. We tried leaving them apart, but the structure takes patches that touch as one, which has the note strictly inside it.
Lines are not paired if they share under a third of their words, among over a hundred changed lines in a row, among a table's cells, or beside a split or a join. They are then compared as before.

## Tests
`TestARewordedClauseKeepsItsNoteWhenTheNextComesOrGoes`, `TestARewordedClauseKeepsItsOwnEnd` (removed in d323fcba), `TestCellsAreNotTakenForClauses` (removed in d323fcba) and `TestChangesByClauseTurnOldIntoNew` (removed in d323fcba). The tester's scripts now lose no note, in 96 rewordings and 120 swaps.
`TestAClauseWithANewEndingKeepsItsNoteWithoutTheNextClause` is expected to fail.

## Cost
A replacement of several lines is compared twice, and if the results differ it asks whether a table is near.

## Since 0.3
The rule for plain edits gives each new line a parent, and never destroys a note. `TestAClauseWithANewEndingKeepsItsNoteWithoutTheNextClause`, `TestAClauseThatIsMovedAndSplitKeepsItsNote`.
