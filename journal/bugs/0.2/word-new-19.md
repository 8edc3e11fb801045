# word-new-19: a restore misplaced cells, lost numbers, and left cells merged

## How it showed

The author of the fix of [word-new-16](word-new-16.md) found it, with a tester's random histories of up to three edits. After a column was inserted and a row deleted, the row came back with the extra cell, and took a neighbour's words into it.
Testers of the later fixes found more. A paragraph before a table came back in its first cell, a blank one after it in its last, and a numbered clause without its number. Merged cells stayed merged.

## Cause

A restore read only the earlier version's characters, and guessed which cell or paragraph each line had been. Better costs for that guess ([word-new-15](word-new-15.md), word-new-16) mended some cases and broke others, three times.
The notes of those fixes say that the history keeps only characters. That was wrong: it has every edit's pins, and a version that is made from it has them too.

## Fix

The restore takes a snapshot of the earlier version's structure. Once its patches have made the text the same, each paragraph, character and item is given what that version had at that offset (`structure/restore.go`, `restore_items.go`).
So nothing depends on which of two equal lines the comparison keeps. For the sake of comments and concurrent edits, it compares only between the paragraphs that both versions have.

The matching is gone, and so is the pin that a deletion at a cell's end left for it. That pin also misled a revert about a blank paragraph, and at the text's very end it lay out of range.

## Tests

In `docx`: `TestARestoreBringsBackTheStructureAndTheExportOfAnyEarlierVersion`, `TestARestoreUndoesWhatTheTextDoesNotShow`, `TestARestoreKeepsConcurrentWordsInTheirOwnOfManyEqualCells`,
`TestTwoRestoresAtOnceBringBackAClausesNoteAndBookmarkOnce`, `TestARevertFindsNoCellWhereOnlyACellsLastParagraphWent`, and the earlier fixes' tests. In `conformance`: `TestARestoreOfAVersionTooOldToReadBringsBackItsStructure`.

Nine files were given random edits at three sites, and restored to a random earlier version. Before, 522 of 643 restores differed from that version in their structure or their clean export, and 371 in their cells. With the first form of the fix one of 4,040 did, because a new `\n` moved a boundary of formatting whose character was gone. Such paragraphs are now painted whole, and none of the 4,040 differs.

## Cost

A restore now undoes changes of formatting too, which the documents had said that it left. It goes through the structure of both versions, and is 413 if that does not fit in memory. Its edit has more pins, and one more layer of formatting.
On a contract of 3 MB, planning took 0.3 s after 30 changes and 0.6 s after 15,000, and the snapshot 0.1 s. Bringing back all of it after a deletion added 35 MB to its weight, where the import had taken 14.
On a disk of format 8 where two imports raced, a version that has only the loser's is refused.
