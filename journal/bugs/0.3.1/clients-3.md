# clients-3: Python's retry of a resolve undid a later reopening

Found by a tester of the clients.

## How it showed
An answer was lost, someone reopened the comment, and the retry resolved it again.

## Cause
`_call` filled in IDs, but not keys.

## Fix
It fills in the key of every route that takes one.

## Cost
None.

## Tests
`test_every_attempt_to_resolve_has_the_same_key`.
