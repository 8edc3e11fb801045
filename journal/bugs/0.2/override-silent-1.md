# override-silent-1: an override moved nothing if a shard's hosts were missing at all three sites

Found by a tester of the operator's tools.

## How it showed
A backup of two nodes a site was restored after the second of each had been removed. Half the shards answered 503. The overrides that `status` advised succeeded and did nothing, though each site had a full copy.
Starting the missing nodes on empty disks, and overriding again, then founded those shards empty.

## Cause
A shard is taken from a neighbour once every site that speaks of it has missed its replica for two seconds. Here no site spoke, so that time never began, even under an override.

## Fix
While an operator's override stands, it also runs for a shard whose host is down and of which no site speaks, if this node has a copy. A site that still hears the replica prevents the move, as before.
At first it needed no copy. A tester of the fix then overrode three nodes that came back, and their shards stayed with blank neighbours.

## Test
`TestOverridesBringBackABackupWhoseNodesAreGoneAtEverySite`, and `TestOverridesTakeNoShardFromTheOnlyNodesThatHaveIt`. The tester's script now reads all ten documents after the first overrides.

## Cost
None that is known.
