# title-order-1: the earlier of two titles could win

Found by a tester of the clients.

## How it showed
With the network silent, a document was renamed Draft and then Final. It ended as Draft in two tries of four.

## Cause
Each title was retried by itself.

## Fix
The page sends a title only once the one before has been answered.

## Tests
"of two titles the later stays", in `web/browser/silence.test.ts`.

## Cost
None.
