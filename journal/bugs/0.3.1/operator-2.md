# operator-2: the retry of an edit that 0.2 had applied got a 4xx after the upgrade

## How it showed
Found by a tester of upgrades. A `replace` got 422 `ambiguous`, and changes of structure with `leave_table` or `hidden` got 400, though all were applied and charged.

## Cause
The new build refused the request before it looked for its ID. A replica also knows a `replace` only by the patch that some build made of it.

## Fix
The changes of structure are mended by [core-1](core-1.md). A `replace` whose ID is in use, and whose quotation this build cannot place or finds in other forms, is compared with the edit in the history: its base, its author, its range, and the words that it deleted and inserted.

## What was considered, and what is left
To know a `replace` by a digest of its request would be simpler. But an earlier build would give a copy of that request another key, and the two would be rivals under one ID.

A body with a field that differs from a known one only in its case gets 400 before its ID is read, as the contract says. Release 0.2 ignored such a field, so its retry across that upgrade is still refused.

## Cost
As for core-1. The comparison has a new number between nodes, so in a site of mixed builds such a retry may get 503 until its host is upgraded.

## Tests
`TestAReplaceThatAnEarlierBuildMatchedOtherwiseKnowsItsRetry`.

## A bug in the fix
A tester got `duplicate` for a different `replace` on a usable base. The comparison had been made for bases that are gone, and went by lengths for a large edit. It now reads that edit's body, compares the cost, and wants the exact words while the base is usable: `TestAnotherReplaceUnderAUsedIDIsNoRetry`.
