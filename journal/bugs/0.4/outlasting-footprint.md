# A footprint outlasted its patch's record

**Seen.** One seed in about 2,000 of `TestBatchesAgreeWithApply` panicked while piling up a block's footprints. A guard then took such a footprint for nobody's.

**Cause.** A sweep drops a block's settled footprints when it passes that block's last leaf. If the block split while the sweep was in it, the first part lay wholly behind the sweep, which never came to its end.
That part kept its footprints until the next sweep, and the records were freed at the end of this one. No merge was wrong for it: a search stops at the oldest patch that its base lacks, which is newer than any of those.

**Fix.** Before it frees records, a sweep drops the older footprints of every block that still has some. The guard is gone.

**Law.** Every footprint has its record. `checkFootprintsHaveRecords` holds that after each step of the random histories, and after each batch. Seed 400428 breaks it without the fix.
