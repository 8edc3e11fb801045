# late-attempt-1: a delayed change without `If-Match` can undo a later setting (open)

## How it showed
It was left over from [the first fix](../late-attempt-1.md), whose test had been narrowed to requests that name a version.

## Cause
A late copy of such a request has the same bytes as a new one.

## Why it is open
Only a required `If-Match` tells them apart. But the contract has a budget set, and a document erased, without one, so clients that follow it would be refused. Our own clients always send it.

## Tests
`TestBugAnAttemptThatArrivesWithoutItsHangUpUndoesALaterChange` is the case that had been dropped.
