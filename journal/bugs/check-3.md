# check-3: a node whose table is damaged in several places takes many seconds to start (open)

## How it showed
With eight bytes of one table changed (`blackbox -faults corrupt`), a node took 26 s to start on busy cores. It accepted connections meanwhile and answered none. Nothing was lost, and the other two sites went on.

## Cause
When a block's checksum is wrong, Pebble tries 327,680 single bits to see whether one explains it, with a checksum of the whole block for each. A block holds values of up to 256 KB, so that takes over a second on an idle core, and is 98% of the time.
The salvage of [replication-2](replication-2.md) meets every damaged block, one after another, where the first used to end the start.

## Fix
None yet. Pebble has no option for the search. It takes much less if the salvage checks a table's blocks itself and skips the bad ones, or if values of over some tens of KB have files of their own.

## Tests
`TestBugSalvageTakesSecondsForEachDamagedBlock`.

## Cost
None.
