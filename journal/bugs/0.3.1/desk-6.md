# desk-6: retyping a sentence with her own move got 400

Found by a tester, in Chromium on three real nodes. The fix of page-5 caused it.

## How it showed
Her new sentence left the page, and was listed as not saved.

## Cause
One change of the move grew over the other.

## Fix
A change that grows takes in those that it overlaps.

## Cost
None.

## Tests
`web/browser/suggested-moves.test.ts`.
