# table-values-2: a second rewrite over several cells joined two of them

Found by the author of the fix of [suggested-look-1](suggested-look-1.md), with its random test. It is in plain edits, which that fix did not change.

## How it showed
One patch turns the cells `Deposit\n200` into `Bond\n200`. Another begins within `200`, and writes the next row again. `Bond` and `250` are then in one cell. The text is right.
It did not show when the first patch had the `\n` after `200`.

## Cause
`Bond` has no mark of its own, and inherits from a dead one behind `200`. The second patch puts a lent mark before that. `lendMarks` in `structure/plain.go` gave the paragraph before a mark only if the patch began a paragraph, and touched no other.

## Fix
It now finds the last `\n` before the patch wherever that is, also among the words of the edit's earlier patches (`unmarkedEndBefore`).

## Test
`TestASecondRewriteOfSeveralCellsLeavesTheOneBeforeThemApart`.
In 5,000 random histories of rewrites that keep the number of lines, 318 had changed a cell or an alignment, and none was found to now.

## Cost
At most one more mark for such a patch. Cells that were joined so by an earlier build stay joined.
