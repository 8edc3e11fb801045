# later-5: undoing a suggested move's paste also withdraws its cut (open)

Found by an independent check of the later fixes.

## How it showed
After cut, paste, undo and paste, accepting gave the clause twice.

## Cause
Since the fix of page-5 a move is one suggestion, and undo takes back a whole one.

## Fix
None was tried. That fix stays, since half of a move could be accepted before it.

## Cost
None.

## Tests
`web/browser/suggested-moves.test.ts`, marked.
