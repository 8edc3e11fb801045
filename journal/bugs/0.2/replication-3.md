# replication-3: a full backup of node groups lacked the shards that moved

Found by an independent check of f9f5be0.

Also operator-1.

## How it showed
Every save and restore succeeded, and whole shards were in none of the copies.

## Cause
Each copy held what one node hosted at one instant. A shard that moved from a node still to be saved to one already saved was in neither, and load moves shards alike at all three sites.

## Fix
A copy is now of a site. The node that is asked opens a view at each host, which vouches for its shards before and after that instant, and streams the rows of all 64 shards (`node/backup.go`). If any part fails, so does the copy, and the earlier file stays.
Any node of the site may start on the copy. The table says which shards it hosts, and it erases the others once their hosts are sound, as after a move. Copies taken at different nodes of one site may be mixed.

That alone left a restore waiting for an override if shards had moved at two sites after their copies and before the third's: the newest copy knew those sites by other disks, so rule 10 took both for lost.
So `disk restore` now marks each shard's hard state, and the rule does not count such disks as lost when no site is on a disk that was in use.

## Tests
The reproductions: `TestAFullBackupHasTheShardsThatADrainMoves`, `TestAFullBackupAroundADrainRestoresOnEmptyDisks`, and with the tag `long`, `TestAFullBackupHasTheShardsThatLoadMoves` and `TestAFullBackupBesideABusyDocumentRestoresOnEmptyDisks`.
New: `TestOneCopyOfEachSiteRestoresAllItsNodes`, `TestAFullBackupRestoresThoughShardsMovedBetweenTheSitesCopies`, `TestSupplantedDisksGoOnOnlyIfEverySiteIsRestored`, `TestABackupOfFilesIsStillRestored`.

## Cost
A new form of archive, a new field of the hard state, and three new calls between neighbours. Earlier archives are still restored. A save needs every host of its site to be up, and goes through one node. Each restored node needs room for the whole site's data until the others are ready.

## Tried and failed
Nothing else was built. Checking a set of single nodes' copies was rejected: the check could only fail after the first new copy had replaced a good old one.

## Independent check
The change to rule 10 held. The model now restores all three sites, from copies of any ages, and wants all that was committed before the first. It loses an entry only if one copy may go on beside two empty disks, which the rule still refuses.
A wider search, with a retirement, was run once and found nothing in 16 million states. `TestOneCopyBesideTwoEmptySitesWaitsForAnOverride` shows the wait on real processes.
In groups, the black-box check took a full backup under load and drains, restored it, and found every promise kept. So it was with either of two sites' copies lost, after shards had moved.
