# upgrade-takes: after the upgrade from 0.1, a date that came back could have tokens twice

## How it showed
An independent check asked whether a converted take, for a day before its checkpoint's, could overspend, since it counts its whole total as a gain.
It cannot: a converted book has no quota on such a date, and drops what is added (`TestATakeOfVersion01ForADayBeforeItsCheckpointGainsNothing`).
The author of that test then found a way beside it, on three accounts. Two clocks go back to that date, and the giver, which was idle, still shows what it gave. The taker passed 500 tokens on that it had taken before.

## Cause
The taker's book did not say what it had taken on that day, and that was read as nothing. It took the total again. Its book dropped that, but the same turn could give the tokens to a shard that kept them.

## Fix
A shard takes nothing of earlier days on a date that its calendar does not have.

## Tests
`TestTokensTakenBeforeACheckpointOfVersion01AreNotTakenAgainAndPassedOn`.

## Cost
Tokens that were in transit to such a shard, when that date ended, stay unspent.
