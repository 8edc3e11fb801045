# check-3: a node whose table was damaged in several places took many seconds to start

Found by an independent check of the fixes.

## How it showed
With eight bytes of one table changed (`blackbox -faults corrupt`), a node took 26 s to start on busy cores. It accepted connections meanwhile and answered none. Nothing was lost, and the other two sites went on.

## Cause
When a block's checksum is wrong, Pebble tries 327,680 single bits to see whether one explains it, with a checksum of the whole block for each. A block holds values of up to 256 KB, so that takes over a second on an idle core, and is 98% of the time.
The salvage of [replication-2](replication-2.md) meets every damaged block, one after another, where the first used to end the start.

## Fix
Pebble has no option for the search. So the store checks each block as it comes from the file, and fails the read before Pebble sees it (`store/reading.go`). That also holds for a running node's reads and compactions.

## Tests
`TestSalvageDoesNotLingerOverDamagedBlocks`, which is the reproduction.

## Cost
A block's checksum is worked out twice. The store now relies on Pebble reading a table one block at a time; if that changed, every test of the store would fail.
A salvage still copies all of Pebble's rows, so it takes longer on a larger disk.
