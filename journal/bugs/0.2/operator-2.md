# operator-2: added nodes founded a second, empty cluster

Found by an independent check of f9f5be0.

## How it showed
A stopped cluster grew from one node a site to three, and the new nodes started first. They opened with no documents and a full pool. The old nodes then stopped, and advised an empty directory.

## Cause
A majority of each site's nodes could found a cluster. Two majorities have a node in common only if the list of nodes never changes.

## Fix
Founding needs every listed node of two sites, and a majority of the third. An earlier cluster has a node at every site, so one of them is heard even if a whole site has lost its disks.
Until then a node claims no shards in the absence of its neighbours: with the first change alone, the new nodes' claims outbid the old ones', and every shard waited on blank replicas.
A node on another cluster's disk says that it may be the only copy.

## Tests
`TestAddedNodesFoundNoSecondCluster` (the reproduction), and `TestFoundingNeedsTwoWholeSitesAndMostOfTheThird`.

## Cost
A new cluster does not open while nodes are missing at two sites. `status` names them. Nodes whose lists leave out the old ones altogether are still another cluster.

## Independent check
The reproduction passes. `TestANewClusterOpensWithoutOneNodeOfAGroup` shows that one missing node of three holds nothing up.
