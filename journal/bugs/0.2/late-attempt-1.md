# late-attempt-1: an attempt that its client had given up undid a later change

Found by a tester of the core.

## How it showed
The link from a client to its node stalled, or the node was paused. The Go client lifted a legal hold at another site, and then placed it again. When the stall ended, the first node lifted it, and the document could be erased.
The same put back a higher limit, and a higher budget.

## Cause
These requests have no ID, so a late copy is a new change. And the node carried one out although its client had hung up.

## Fix
The node that receives one waits for a round trip to another site, in which a hang-up that is just behind the request arrives. It goes on only if the client is still there, and its replica logs nothing once the client has gone or the request's five seconds are over.

## Still open
If the request arrives and its hang-up does not, or only after that round trip, nothing tells it from a new request. Titles and erasures are like these since [late-forward-1](late-forward-1.md), which also has what is left for forwarded requests.
The contract's request for a budget carries no ID and names nothing that it replaces, so no node can mend that for all clients. Ours could send such a field. That is new in the API, the log and the pool's book, and was not built.
A `drain` has no ID either, and was not looked into.

## Tests
`TestAnAttemptWhoseClientHasHungUpUndoesNoLaterChange`. `TestBugAnAttemptThatArrivesWithoutItsHangUpUndoesALaterChange` (removed in c94edf64) is expected to fail.

## Cost
One more round trip for a lift, a limit or a budget.

## Since 0.3
A change now [names the version that it replaces](../../decisions/settings.md), and our clients always do. A late copy of a request that names none is still a new request, which the API's page gives as a limit. `TestAnAttemptThatNamesItsVersionUndoesNoLaterChange` takes the place of the test that was expected to fail.
