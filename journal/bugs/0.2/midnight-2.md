# midnight-2: a reservation that was sent after midnight held nothing

Found by an independent check of f9f5be0.

## How it showed
A site was paused and cut off across midnight. A reservation that was sent after it resumed got 200 for yesterday, and the edit that it covered got 429.

## Cause
As in [midnight-1](midnight-1.md).

## Fix
The same.

## Tests
`TestAReservationMadeAfterMidnightHoldsTodaysTokens` (`internal/check/spending`, tag `long`).

## Cost
The same.

## Independent check
The original reproductions pass, and the tests that replace them differ only in names and comments. A reading of the fix found no way past it.
