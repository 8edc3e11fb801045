# office-9: retyping a sentence kept one of her suggestions in it

Found by a tester of the clients.

## How it showed
She had made two there. The second stayed pending, as a rival.

## Cause
Only the first was resumed.

## Fix
All that she types over are withdrawn.

## Cost
Undo brings back only the first.

## Tests
`web/browser/suggested-moves.test.ts`.
