# groups-2: a node's read lacked an edit that it had acknowledged

## How it showed
A tester paused a contract's host, and edited and read at its neighbour, which passed both to another site. After the host woke, reads of 1,000 other documents made the neighbour's next read of the contract go back six edits.

## Cause
Documents share marks, by a hash with a seed of each process's own. A read of another document took the contract's mark to the host. That met it for the documents which share a mark *there*, and the neighbour cleared it for those which share one *here*.

## Fix
A barrier that a neighbour will clear covers every document of the shard. It needs nothing of the asker, so it holds for one of an earlier build too. One fixed hash for all would not.

## Cost
After such a barrier, the next read of any document of that shard waits until the edits that were applied by then are merged.

## Test
`TestANeighboursBarrierCoversEveryDocumentOfTheShard`.
