# K16: two suggestions under one ID could not be accepted

## How it showed
The documents gave it as a limit. A test showed it on real nodes, as `same-id-1`.

## Cause
It followed from [disks-9](disks-9.md). An acceptance names only the ID, so nothing said which of the two the person had read.

## Fix
That of disks-9, at its cost: only one is kept. A pair that 0.3 or an override has kept can still only be rejected, since to accept either would be a guess.

## Test
`TestASuggestionThatRacedAcrossTwoRebootsCanBeAccepted`.
