# disks-2: a disk on which only reads hung looked healthy

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
It was suspected from reading, and then staged. A node whose reads never returned, while its writes did, kept its shards beside a healthy neighbour.

## Cause
The check of [replication-6](replication-6.md) only wrote.

## Fix
The store counts the reads of its files that are under way, and each check first waits for those to end (`store/reading.go`). A read of the check's own would have been answered from memory.
After 5 s the node is out of service, as when its writes hang.

## Tests
`TestAReadThatHangsIsAwaited`, `TestANeighbourTakesTheShardsOfANodeWhoseReadsHang`.

## Cost
A lock is taken twice for each read of a file. One read that takes over 5 s puts the whole node out of service until it returns.
