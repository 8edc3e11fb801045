# story-4: a reservation that ended in 429 held its tokens

Found by a tester of the core.

## How it showed
Its host was paused, and made the hold as it woke.

## Cause
The fix of [record-1](record-1.md) covered only edits.

## Fix
The lease covers reservations too.

## Cost
As for record-1.

## Tests
`TestAHostThatWakesDropsAReservationThatItsNeighbourGaveUp`.
