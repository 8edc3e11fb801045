# moved-look-1: the last of some reordered paragraphs took another's properties

Found by the author of the fix of [table-values-1](table-values-1.md). It is older than that fix.

## How it showed
One patch turned `A\nB\nC` into `C\nA\nB`, and left the `\n` after `C`. `B` then had the style and level of `C`. If `B` was a table's last cell and `C` lay below the table, `B` left it.
With that `\n` in the patch, all three kept their own.

## Cause
A paragraph's properties are on its `\n`, and a plain edit gave marks only to those that it wrote.

## Fix
If a patch's last line and the one whose `\n` it takes have both moved, the edit replaces that mark (`findMovedLast` in `structure/pair.go`), unless that would take a cell from a table or cut one in two.
The last old line's mark is now its live one. After an earlier such patch it had been a dead one beside that.

## Tests
`TestClausesKeepTheirPropertiesThoughThePatchThatReordersThemLeavesTheLastEnd` and `TestATableStaysWholeWhenALinePassesItAndThePatchLeavesTheLastEnd`.
3,000 random reorderings were compared with the same patch with its `\n`. Of the 535 outside a table, 278 had differed, and none does now. None that had agreed differs.

## Cost
A concurrent change to the properties of `C` still lands on that `\n`, and so on `B`.
Lines that are shuffled among a table's cells are given to the cells in turn, as before, and 785 of those results depend on whether the patch has the last `\n`.
The revert of such a patch can now leave the wrong properties, if a clause has changed since: [revert-look-1](revert-look-1.md).
