# A slow boot beside an old disk lost acknowledged edits

Status: fixed. Found by an independent check, in the fix of [stuck-6](stuck-6.md).

**How it showed.** B was cut off for some seconds of edits, and all power failed. C came back on an unmarked snapshot of its disk, and a machine of A booted late. Its neighbour had taken its shards by then, and 32 edits remained only in a `given-up-*` folder. A late boot with no old disk left such a folder too, which was F-5.

**Cause.** A timeout counted the silent machine as the one bad disk, when the bad disk was C's.

**Fix.** The timeout is gone. [No rule can end that wait safely](../../decisions/silent-machines.md).

**Test.** `TestAMachineThatBootsLateBesideAnOldDiskLosesNoEdit`, with B rebooted and with B kept running, and the model in `model/silence`.

**Cost.** The wait of stuck-6 is back.
