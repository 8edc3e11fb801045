# K17: history, IDs and ledgers expired early if all clocks jumped ahead

## How it showed
The documents gave it as a limit. It was shown at the gate only, since a running node has no way to be given another clock.

## Cause
Data expires by the slowest site's clock, which is no guard if one time server misleads all three.

## Fix
That time now runs no faster than the process, from the middle clock at the moment when all three had first been heard.

A node that started while all three clocks were fast still believed them (`clocks-1`). A stored count of running time alone cannot tell a jump from a long stop or a true correction, and a cluster that was founded on slow clocks would delete nothing for years.
So a node records when each of its runs ended, and for how long it has run since. The law: **time that no process saw pass counts towards an age only once the node has run for the whole period since.** All that came before the gap is then old enough, whatever the clocks did.

## What is left
A blank or restored disk, or one that 0.3 last used, has no record, and believes the clocks. That needs all three to be wrong at that very start.

## Cost
Data is kept longer by the time for which its node was stopped, and by at most one more period of running. The same goes if two clocks were behind at a start, or the machine has slept.
The write with which a node tests its disk each second now has up to 250 bytes.

## Tests
`TestNothingExpiresEarlyWhenAllClocksJumpAhead` and `TestNothingExpiresEarlyAtANodeThatStartsAmidFastClocks`, and on real processes `TestHistoryOutlivesARestartUnderThreeFastClocks`.
