# revert-pieces-1: a revert got 413 within the documented limit

Found by a tester of [revert-dropped-1](revert-dropped-1.md), which caused it.

## How it showed
An agent made five replacements side by side in each of 19,000 places. A revert of its work got 413, though up to 20,000 places are allowed.

## Cause
A revert follows each replacement as a piece of its own, and the words between two places as another. It gave up at 100,000 pieces, to bound its memory and its time.

## The first fix
It gives up at 400,000. On three processes the tester's case now gets 200 in 0.4 s, and one with fifteen replacements in each place in 0.9 s.

## Test
`TestUndoingHasRoomForPlacesOfSeveralReplacements`.

## Cost
A revert may hold four times as many pieces, which come to some tens of megabytes.

## The second
The bound had only moved, and 400,000 pieces with their plan came to about 200 MB, which no budget counted. The fixed bound is gone. A revert now borrows 512 bytes a piece from the memory for answers, and gets 413 only if one answer could never have so much.
That allows over a million pieces on a node of 8 GiB, and fewer than before on one under about 2 GiB. Tests: `TestUndoingHasRoomForPlacesOfManyReplacements` and `TestARevertIsBoundedByTheNodesMemory`.

| option that lost | |
| --- | --- |
| Join neighbouring pieces | It brings back revert-dropped-1, which lost words. |
| Follow one range of the text at a time | A replacement can span any cut, and whether its old words come back depends on all of it. Only a character that nobody ever deleted is a safe cut, and a long place has none. Each range would also read the whole history again, where 820,000 pieces already take 2.4 s of a request's 5. |
