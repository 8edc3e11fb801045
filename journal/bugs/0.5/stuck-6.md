# A dead machine's shards waited for good after a reboot elsewhere

Status: fixed. Found by an independent check.

**How it showed.** One machine stayed off after a power cut, or died as another site's rebooted. Its 32 shards and all paid edits waited, though all three sites ran.

**Cause.** A takeover needed both other sites to be sound. A rebooted one is not until it has had a view of all three, which needs the takeover.

**Fix.** A neighbour also takes over once both other sites have missed the host for 15 s, or 40 s if neither has kept running. Their disks must be whole, on one trunk, and not known to be old. Our first form lacked the trunk, and an independent check showed that a disk which an override had left out then made shards wait for good. Rule 10 still judges the view.

**Test.** `TestTheShardsOfADeadMachineMoveThoughOthersHaveRebooted`.

**Cost.** The silent machine counts as the one bad disk. If a rebooted site is on an unmarked old copy as well, edits can be lost that waiting would have kept, as with an empty disk. An independent check showed that with a machine that booted 25 s late. The longer wait only narrows it, so it is the known issue `slow-boot-1`. No fact tells the two cases apart: a site that was cut off before the power failed has the same disk as the last site to lose power. If two sites had rebooted, the machine keeps a `given-up-*` folder when it returns.
