# K3: an undecided change in a clause that we moved went out as rejected

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** The turn showed their insertion, or their change in a note, as struck by us. Their reply then closed it.

**Cause.** A move goes out as a deletion and an insertion, and their change can lie in neither and keep its place.

**Fix.** Such a turn gets 409 `unsettled`, which quotes the change, until it is decided. With `force` it goes as before, and the preview lists it as `overruled`.

**Options that lost.** Leaving their insertion among the struck words would keep both laws, but they would read it there as orphaned, and it would come back at the old place.

**Cost.** The change must be decided before the move is sent.

**Test.** `TestATurnSaysWhichUndecidedChangesItWouldReject`, `TestDecisionsOutlastFurtherFilesAndReverts`.

**Since.** Such a turn now goes out, with the change undecided: see [displaced-1](displaced-1.md).
