# upgrade-new-6: after an upgrade of node groups from 0.1, a revoked credential worked again

Found by a tester of the operator's tools.

## How it showed
With one of each site's two converted nodes started, a credential that 0.1 had revoked read and overwrote documents. It was refused again once another node was up.

## Cause
0.1 kept revocations in one shard, so only that shard's hosts imported them. But a list was taken for complete on the word of the hosts of any shard.

## Fix
The conversion marks every node. Until it has saved a complete list, its word counts only for that one shard.

## Test
`TestConvertedNodesWaitForTheHostsOfTheImportedRevocations`.

## Cost
After the conversion, no credential works until two hosts of that shard have started, as under 0.1. One row on disk, for that long.
