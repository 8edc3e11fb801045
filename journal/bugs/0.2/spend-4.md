# spend-4: releases of made-up holds filled every node's memory

Found by an independent check of f9f5be0.

## How it showed
One agent released half a million holds that had never existed, in one shard after another. A node with a budget of 512 MB reached 629 MB, and a restart did not help.

## Cause
Each closed ID, of up to 640 bytes, was remembered until its shard next closed one, which a quiet shard never did.

## Fix
An ID of over 32 bytes is remembered by its digest. A shard with 256 closed IDs or more that have had their time logs an entry that forgets them.

## Tests
`TestClosedIDsTakeLittleRoomAndAQuietShardForgetsThem` (`pool`), and `TestReleasesOfMadeUpHoldsKeepToTheMemoryBudget` (`internal/check/spending`, tag `long`, seven minutes).

## Cost
A hash for each use of a hold. Checkpoints have the digests, and older ones are read as before.
Closed IDs are still in no share of the memory: only a credential's rate bounds them, to those of a minute.

## Independent check
A reading of the fix found no way past it. Its long tests were not run again.
