# title-order-1: the earlier of two titles could win

Found by a tester of the clients.

## How it showed
With the network silent, a document was renamed Draft and then Final. It ended as Draft in two tries of four.

## Cause
Each title was retried by itself.

## Fix
The page sends a title only once the one before has been answered.
A tester of that fix lost the waiting title by closing a page that said "Saved on two sites". Such a title now counts as unsaved work that only this page has.

## Tests
"of two titles the later stays", in `web/browser/silence.test.ts`.

## Cost
None.
