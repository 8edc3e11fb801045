# A disk from a history that was given up stopped every shard

Status: fixed. Found by an independent check.

**How it showed.** All sites restarted, one on a disk that an override had left out, or from before a restore (`old-disk-waits`). Every shard waited for good.

**Cause.** That copy was set aside only once the other two worked, or one had kept running. They could not work without its site.

**Fix.** It is also set aside when both others are whole on a timeline whose forks show that it descends from the copy's.

**Test.** `TestDisksThatAnOverrideLeftOutAreSetAsideThoughAllSitesBootTogether`, and the random runs beside it.

**Left.** A disk with the higher ballot, or whose timeline began after the backup, has no such proof. `old-disk-waits` stays for those.

**Cost.** If two sites are started on a drill's disks by mistake, the third's true disk is now set aside sooner. Its folder is kept.
