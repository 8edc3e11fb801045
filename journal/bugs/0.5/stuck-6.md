# A dead machine's shards wait for good after a reboot elsewhere

Status: a limit. Found by an independent check. A fix was made and undone.

**How it showed.** One machine stayed off after a power cut, or died as another site's rebooted. Its 32 shards and all paid edits waited, though all three sites ran.

**Cause.** A takeover needs both other sites to be sound. A rebooted one is not until it has had a view of all three, which needs the takeover.

**The fix that was undone.** A neighbour also took over once both other sites had missed the host for 15 s, or 40 s if neither had kept running. That [lost edits](slow-boot-1.md) beside an unmarked old disk, and [so does every rule that ends this wait](../../decisions/silent-machines.md).

**What holds now.** `status` names the machine at all three sites, with the command that ends the wait and its risk. The limits no longer say that any node at the missing site ends it.

**Test.** `TestTheShardsOfADeadMachineWaitBesideARebootUntilAnOverride`, and `TestStatusSaysThatOneDarkMachineHasStoppedAllPaidEdits` on real processes.
