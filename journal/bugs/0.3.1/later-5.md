# later-5: undoing a suggested move's paste also withdrew its cut

Found by an independent check of the later fixes.

## How it showed
After cut, paste, undo and paste, accepting gave the clause twice.

## Cause
Since the fix of page-5 a move is one suggestion, and undo took back a whole one.

## Fix
Undo leaves the cut, which a second undo takes back.

## Cost
None.

## Tests
`web/browser/suggested-moves.test.ts`.
