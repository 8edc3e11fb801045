# panics: a panic in a forwarded or batched request would have ended the node

Found by an independent check of f9f5be0.

## How it showed
By reading only. No input that causes one is known.

## Cause
`net/http` recovers only on a handler's own goroutine.

## Fix
`problem.Survive` turns a panic into a 500 for that request. It covers calls from a neighbour, every method of a node wherever it is run, a batch's suggestions, and the goroutines that read a ledger, replay history and catch a watcher up.
A document's feed and the gateway's renewals serve many requests, and are not covered.

## Tests
`TestPanicFailsOnlyItsCall`, `TestPanicFailsOnlyItsEditOfABatch`.

## Cost
None known.

## Independent check
Both tests end their process if `Survive` does not recover.
