# A site that an override left out took the cluster back

Status: partly fixed. Found by an independent check.

**How it showed.** A was only cut off when an override left it out. Later its links mended while B was down and a node of C had crashed. That node's neighbour took its shards over on A's word, and all that they had acknowledged since the override was lost.

**Cause.** Only the shards' own replicas recorded the override. The neighbour had no copy, and A still looked like one of two voters.

**Fix.** Rule 14: [the table records forks](../../decisions/forks.md). A node that never heard of the override, or has lost its disk, still cannot know: that is the known issue `STUCK-5`.

**Test.** `TestNoShardIsTakenOverOnTheWordOfASiteThatAnOverrideLeftOut`, `TestASiteThatAnOverrideLeftOutMayReturnAtAnyTime`, and the model in `model/forks`.

**Cost.** About 1.2 KB more in the table, 9 bytes in each probe, and 17 in each status. Those shards now wait for B or C.
