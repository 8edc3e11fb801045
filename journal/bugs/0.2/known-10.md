# known-10: a replace rewrote words that had not changed, when the node was busy

Found by an independent check of f9f5be0.

## How it showed

A quotation of 55 characters came out untrimmed on a busy processor, and one of 1.8 MB on an idle one. The agent became the author of all of it, and comments lost their places.

## Cause

The comparison gave up after 20 ms by the clock. `restore` did the same after a second, so two copies of one request could have different patches.

## Fix

Both count steps instead, so the patches depend on the texts alone. `restore` no longer needs its second try with one large patch.

## Tests

`TestAReplaceIsTrimmedAlikeOnABusyNode` and `TestALongReplaceChangesOnlyTheWordsThatDiffer`.

## Cost

A long quotation can take longer than 20 ms to compare, and a restore longer than a second on a busy node. Texts that differ all over are still replaced in larger pieces.

## Independent check

The first reproduction passes unchanged, and a reading of the change found no way round it.
