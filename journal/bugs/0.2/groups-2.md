# groups-2: SIGTERM during a long load hung for 15 s

Found by an independent check of f9f5be0.

## How it showed
The node printed its stacks, and exited with status 1.

## Cause
As for [groups-1](groups-1.md): the stop waited for a load that could not be cancelled.

## Fix
The same.

## Tests
`TestAStopDoesNotWaitForALoad` (the reproduction; tag `long`): a clean stop in 0.4 s.

## Cost
None.
