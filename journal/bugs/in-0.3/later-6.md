# later-6: words typed where a move was cut go out of date (open)

Found by an independent check of the later fixes.

## How it showed
Once the move was accepted, they were listed as outdated.

## Cause
Since the fix of page-5 they are a suggestion of their own, whose neighbour the move deletes.

## Fix
None was tried. That fix stays, as for later-5.

## Cost
None.

## Tests
`web/browser/suggested-moves.test.ts`, marked.
