# word-new-16: a restore moved a table's words into other cells, though no cell had been deleted

## How it showed

An independent check of the fix of [word-new-6](word-new-6.md) found it. It came with that fix. A line was added to a cell, and the paragraph after the table deleted. After a restore, each cell in between had the next one's words.

## Cause

Every rewording cost the same, and a third of taking out one line and putting in another. So moving equal lines along by a cell was the cheapest matching. And a cell's only line was as cheap to delete as one that had been typed beside it.

## Fix

The costs now follow what the structure shows: which lines were typed, and where a paragraph was deleted (`structure/restore.go`). Such a paragraph gets its mark back. The matching may stray two lines further than the patches do, and is tried even if they have no `\n`.

## Tests

`TestARestoreMovesNoWordsFromCellToCell`, in `docx`. An independent check took the fix out, and 7 of its 10 cases failed.

## Cost

Five times the pairs of lines for a restore that adds and removes none, within the same bound. The matching was still a guess, and [word-new-19](word-new-19.md) replaced it.

## A bug in the fix

A tester of the fix found that, beside a paragraph deleted before the restored version, a restore deleted a reworded cell or moved a footnote. Bringing that paragraph back and deleting a new line cost less than a rewording. It now costs more if that line is the one after the paragraph (`TestARestoreKeepsARewordedCellBesideAParagraphThatWentEarlier`). Raising the cost everywhere was tried first, and failed two cases of the test above. Nothing says when the paragraph went, so if it went after that version and a new line with words took its place, the line is now taken for its rewording.
