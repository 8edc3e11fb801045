# desk-5: one person's touching suggestions outdated each other

Found by a tester, in Chromium on three real nodes. 0.3 has it too.

## How it showed
The page drew "45 working days", and accepting all gave "45 days".

## Cause
A suggestion that grew up to another of hers never joined it.

## Fix
As it is sent, it takes in those of hers that it touches. Undo gives them back. A cut or a move stays apart, so it can still outdate a neighbour, which is listed.

## Cost
None.

## Tests
`web/browser/suggested-moves.test.ts`.
