# backup-erased-1: a `disk save` that began after an erasure could have the text

Found by a tester of the operator's tools.

## How it showed
A site missed an erasure while it was cut off. A save that waited there for the links had all the document's words, in 11 of 22 tries.

## Cause
[The earlier fix](backup-cut-off.md) waited until the site had applied the erasure in memory. The copy is of the disk, which loses the text only with a later checkpoint.

## Fix
A node opens no copy while one of its replicas is still taking an erased document off the disk. It answers 503, and the command asks again.

## Test
`TestADiskThatIsSavedAfterAnErasureHasNoneOfItsText`.

## Cost
A save waits for that cleaning, which waits for the shard's jobs that began before the erasure.
