# word-new-6: a restore put a deleted row's words into another row's cell

## How it showed

A tester of the clients and connectors found it. After `delete_row` of `Fee | 200` and a restore, the text was right, but the next row read `Fee 200 Deposit | 300`. It is [documents-14b](documents-14b.md) by another route.

## Cause

A restore was only the patches of a comparison of two texts. Their new lines fell into the next cell.
Such a comparison may also take either of two equal lines, so undoing an inserted row could take half of it and half of its neighbour.

## Fix

In and around tables the lines are matched again, with the cells that were deleted there as candidates (`structure/restore.go`). Those that are chosen get their marks back. Of two equal cells, the one that was added goes.
Lending the revert's marks to the comparison's patches would not do: where cells are empty or equal, those patches do not begin where the cells lay.

## Tests

`TestARestoreBringsBackDeletedCellsAsCells` (conformance); `TestARestoreBringsBackATableAsItWas` and `TestARestoreGivesTheEarlierWordsWhateverWasDoneSince`, in `docx`.

## Cost

A restore of a document with structure goes through its paragraphs. One that would bring back deleted cells is 413 if the table's lines, times the lines that come and go, are over about four million.
A restore is now known by its two versions and not by its patches, so a retry of one that an earlier build applied got 409: see [upgrade-new-5](upgrade-new-5.md).

Cells come back without their characters' formatting and their objects. They can still come back as plain lines, or in the wrong cells, if over half of a deleted block had been reworded since the version,
or if a build of format 8 deleted them. Two more cases were fixed as [word-new-15](word-new-15.md).
