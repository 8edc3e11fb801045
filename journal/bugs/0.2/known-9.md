# known-9: a settlement that lost used up its ID

Found by an independent check of f9f5be0.

## How it showed

After a settlement's 409 `already_decided`, an edit under its ID got 409 `id_reused`.

## Cause

The request was logged under the client's ID before it was decided.

## Fix

The request has an ID of its own, made of the client's and a hash of the request, so its copies are still one edit. The decision that applies it has the client's ID and content, and so answers retries as any edit does.
If another edit has taken the ID meanwhile, the settlement is rejected.

## Tests

`TestASettlementThatLosesLeavesItsIDFree` and `TestASettlementThatWinsTakesItsID`. `quillmesh verify reviews` races settlements under faults. The simulator still records them as format 8 did, which the deciding site must go on taking.

## Cost

In a watch, the request has the act `settle`, and the applied settlement is an ordinary edit with no act.

## Found by an independent check

A retry of a settlement of format 8 was told `applied` as soon as its request was found, though that might still be undecided, and lose. It now gets 503 until the request has gone from the text.
This was found by reading, and `TestASettlementAwaitsItsDecision` covers only that question. On a disk of f9f5be0, a settlement that had won and one that had lost got their first answers at every site.
