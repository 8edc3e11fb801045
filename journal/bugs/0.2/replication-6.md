# replication-6: a site whose loop hung on its disk looked healthy for ever

Found by an independent check of f9f5be0.

## How it showed
One site's disk hung, and its loop with it. 30 s later it was still a member and ready, and the other two could neither decide a suggestion nor spend its part of the pool.

## Cause
Probes are answered off the loop, from the statuses that were last posted. Nothing watched the loop.

## Fix
`node/progress.go` gives the loop and the disk something to do every second. If either has not done it for 5 s, the node is out of service: its pongs name no replica, and say that it is failing.
To the other sites its replicas are then silent, so the existing rules drop and retire them, and neighbours take the shards. No rule of the protocol changes. A stuck loop also makes `/readyz` 503, and `status` and the log say what is wrong.
The 5 s are counted in checks, so a pause of the whole process is not taken for a stall.

## Tests
`TestASiteWhoseLoopHangsOnItsDiskIsDropped` (the reproduction) and `TestANeighbourTakesTheShardsOfANodeWithAHungDisk`, both with the tag `long`, and `TestANodeOutOfServiceSpeaksForNoReplica`.

## Cost
An idle node syncs one small write a second. A hung site is noticed after about 6 s, where a dead one is after 1.2 s. A node whose loop is busy for 5 s on end is dropped until it turns again.
A disk on which only the reads of background jobs hang, while writes complete, is not noticed.

## Independent check
It held with all six disks of three groups slow at once, under edits. With syncs of 0.7 s and of 2 s no node went out of service. With 3 s all did, since a write may wait for two syncs.
After that, after all had hung, and after all had been short of room, the cluster was whole again by itself within 4 s.
