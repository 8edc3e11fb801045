# documents-1: purging one conflict froze every site for minutes

Found by an independent check of f9f5be0.

## How it showed

One edit of 50,000 patches that touch had 22 rivals. When it left the window, no site acknowledged any document's edits for up to three minutes.

## Cause

Joining the words that the patches deleted counted and copied the whole for each patch, on the node's loop. And each step of the sweep packed all the rivals that it had passed again.

## Fix

The words are joined in one pass. A packed set of over 64 KiB is carried as it is, and is merged with the others once, where its conflict ends.

## Tests

`TestPurgingAConflictOfManyPatchesTakesLinearWork`, and on real processes `TestPurgingOneConflictDoesNotStopOtherDocuments`, which has the tag `long`.

## Cost

None. That last merge is still one step, whose time grows with the conflict's patches.

## Independent check

The test on real processes has the workload and the limits of the first reproduction, and passed. The last merge was not measured.
