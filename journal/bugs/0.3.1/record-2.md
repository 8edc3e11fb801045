# record-2: the retry of a resolve undid a later reopening

## How it showed
Found by two testers, of the core and of the clients (connectors-6). Bob resolved a comment that was resolved already. Ann reopened it, and his retry resolved it again.

## Cause
A request that found the comment as it asked logged nothing, so its key was never recorded.

## Fix
It is recorded, as a copy of the last resolution under its own key. So it changes neither the state nor who set it, and beats no rival that the last would not. Earlier builds read it in the same way.

## Cost
One entry for such a request.

## Tests
`TestTheRetryOfAResolutionThatChangedNothingUndoesNothing`.
