# late-attempt-1: a delayed change without `If-Match` can undo a later setting (open)

## How it showed
It was left over from [the first fix](../0.2/late-attempt-1.md), whose test had been narrowed to requests that name a version.

## Cause
A late copy of such a request has the same bytes as a new one.

## Why it is open
Only a required `If-Match` tells them apart. But the contract has a budget set, and a document erased, without one, so clients that follow it would be refused. Our own clients always send it.

We checked whether the other routes could require it. The testers' scripts, which must keep working, also send none when they set a title or the limit, place or lift a legal hold, delete a named version, make or end a share, raise a wall or revoke a name.
That leaves only the lifting of a wall and the retention of history. Requiring it for those two was not built.

## Tests
`TestBugAnAttemptThatArrivesWithoutItsHangUpUndoesALaterChange` is the case that had been dropped.
