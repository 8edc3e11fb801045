# batch-copy-1: one site could list a conflict that the others did not

Found by `TestBatchesAgreeWithApply`, at seeds 1882 and 2020. Release 0.2 has it too.

## How it showed

A pure deletion was logged at two sites, as after a retry. Somebody who had seen the first copy then edited at that place. A site that merged the second copy and that edit in one parallel batch
gave the edit `overlap`, and listed a conflict between it and the deletion. A site that merged them one by one did neither. The texts were the same.

## Cause

A patch is no rival of one whose base has any of its copies. But copies are linked only when a batch is completed, and a partition judged its later edits before that.
It already stopped at a copy of an insert, which shows while it is merged. A copy of a deletion shows only by its claim.

## Fix

A partition stops at either, and the rest of its edits are merged in order. So it no longer has to suppose that every patch may have copies.
A false conflict that is already in a site's image stays there until it is settled.

## Test

`TestAnEditIsNoRivalOfTheSecondCopyOfADeletionThatItHadSeen`.

## Cost

Part of one batch is merged on one core, when a deletion has been logged twice.
