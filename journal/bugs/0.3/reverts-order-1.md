# reverts-order-1: two reverts put neighbouring words back in the wrong order

Found by an independent check. It needed no fault, and 0.2 has it too.

## How it showed
In "xx ABCDEF yy", one author deleted ABCD and another CDEF. With both reverted in that order, the text was "xx EFABCD yy".

## Cause
A revert follows offsets, and those do not say on which side of deleted words an insert lies. Stating the law showed a second fault: a deletion that lay within a concurrent one was put back by neither revert.

## Fix
- A trail also follows the work of each author whose revert has been accepted meanwhile. It keeps the places of their deletions, and gives that revert's words those places (`sheet/put_back.go`).
- Deleting on both sides of a deletion overrules it only if that had been seen. An entry of the index keeps its base where this is in doubt.
- All trails use one rule for the side of absent words on which an insert goes. While a trail treated its own inserts differently, 6 of 5,000 random cases still failed.

Keeping the place of every deletion would need no survey, but a revert's memory would grow with everybody's work. Reading the order from the text would hold only until it is purged.

## Tests
`TestRevertingAllRivalsInAnyOrderGivesTheEarlierText` failed on 1,346 of 5,000 seeds without the fix, and passed on 40,000 with it. Its letters all differ: where one author writes just what another deleted, the words count as put back.

## Cost
A revert that comes after another author's also reads that one's blocks, and its memory counts their places.
