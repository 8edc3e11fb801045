# A restored cluster waited for a node that had been removed

Status: fixed. Found by an independent check, as operator-9.

## How it showed
After a restore to before a node was drained and removed, 32 shards waited for it at every site.

## Cause
The restored table of placement named that node, and a takeover needs replicas that have kept running.

## Fix
A restored copy whose host the node has neither been told of nor heard is taken over after 2 s. Every node of a restored site has the same copy. It cost nothing.

## Tests
`TestARestoredClusterDoesNotWaitForANodeThatHasLeft`.
