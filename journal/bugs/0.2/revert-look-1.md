# revert-look-1: the revert of a swap leaves a changed clause with the other's properties (open)

Found by a tester of the fix of [moved-look-1](moved-look-1.md).

## How it shows
One patch swaps two clauses, and somebody then changes one of them. When the swap is reverted, a clause can keep the other's level, or leave its cell. The text is right.

## Cause
A revert gives a paragraph its properties again only if one patch writes its whole line unchanged.

## Not fixed
That is older than the fix of moved-look-1, but the fix widened it to swaps that leave the last `\n`: in 8 of 77 random reverts a level had been right and is now wrong, and 4 are better.
The fix was kept, since without it every such swap is wrong at once, with no revert.

## A fix that was undone
Within one patch of a revert, a changed line was taken for the written line that had over half its words, and so moved its properties. In 6,000 random reorderings that were changed afterwards, the wrong results fell from 2,684 to 1,888.
But it could not tell those from a line that its mover had reworded, whose properties had never moved. A tester's 387 such histories had 33 that became worse, with later clauses renumbered, and 9 that were better.
Pairing the lines of a patch that reaches into a table joined cells in 3 of 3,000 reverts that had been right.

## Test
`TestARevertOfASwapGivesAClauseThatHasChangedSinceItsOwnProperties`.
