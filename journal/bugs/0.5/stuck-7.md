# One version came to mean two texts

Status: fixed. Found by an independent check.

**How it showed.** B was retired, and A's machine hung and was replaced. The new one failed, C started on an empty disk, and the first woke. All 64 versions that the new machine had made then read as other texts.

**Cause.** A timeline began only if two participants started afresh. Each of these views had one.

**Fix.** A view that replaces one of two voters without attesters begins [a branch](../../decisions/forks.md). The lost versions get 410. Their edits stay lost, since that is two bad disks. The rule waits for format 14.

**Test.** The scenarios `timeline-of-a-replaced-voter` and `branch-is-not-outvoted`.

**Cost.** After such a replacement the pool checks its books before it spends again.
