# documents-12: in a node group, a `replace` on an old base was 503 for ever

Found by an independent check of f9f5be0.

## How it showed

A node that does not host the document answered 503, even to the retry of a rewrite that had been applied. One patch at offset 2^40 did the same to its whole batch.

## Cause

The API's largest offset was 2^40, and nodes read only offsets below that from each other.

## Fix

The largest offset is 2^38, so it can be passed on even when it is added to itself.

## Tests

`TestAReplaceOnAnOldBaseIsAnsweredAtTheNodeThatPassesItOn` and `TestOneHugeOffsetFailsAloneInItsBatch`.

## Cost

None.

## Independent check

The new offset changed the digest of a `replace`, and so the answer to its retry after an upgrade: see [upgrade-new-1](upgrade-new-1.md). The first reproductions pass unchanged.
