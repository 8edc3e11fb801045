# K18: history and reverts get 503 while no site has the index

**Open.** Known from the project's own documents and journal.

## How it shows
A range's history and a revert get 503 until some site has rebuilt the whole index.

## Cause
A refill copies no index, and one is made from the oldest edit on.

## Fix
No fix was tried. It shares one with [known-31](../0.2/known-31.md).

## Test
`TestBugASiteWithoutTheIndexAnswersNothingUntilItHasAllOfIt` is marked as expected to fail.
It counts the jobs that the first query waits for: 24, where a request has time for three. The wait of a refilling replica's ledger is not shown.
