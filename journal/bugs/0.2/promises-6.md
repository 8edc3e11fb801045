# promises-6: after an erasure, the retry of a charged rewrite was not told that it had been applied

Found by an independent check of f9f5be0.

## How it showed

The retry of a `replace` got 404, and that of an applied `if_unchanged` edit 202 `pending`, though the ledger kept both charges.

## Cause

A `replace` looked for its ID only if its base was too old, and a verdict was not looked up in an erased document.

## Fix

Both are now looked up there too, in the records that an erasure keeps.

## Tests

`TestARetryOfAChargedEditGetsItsAnswerAfterAnErasure`.

## Cost

A `replace` in the mode `merge` cannot be compared with an erased text, so any under a used ID is a `duplicate`, whose version is its base. A rewrite that was undecided at the erasure stays `pending`.

## Independent check

Rewrites that were applied, outdated, pending, accepted and rejected were sent again after an erasure: to every node, one of a node group among them, and to a node that had been wiped since. Each got the state that it had had, and an unused ID got 404.
