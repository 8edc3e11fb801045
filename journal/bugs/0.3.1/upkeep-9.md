# upkeep-9: an erasure that a restore had undone came back

## How it showed
A tester erased six documents, restored the cluster, and placed legal holds. Site c then ran for a while on its disk from before the restore, while b was refilled. Site b erased all six, and later refills spread that.

## Cause
A donor that is asked for a chunk of an erased document says so, and the asker erases it too. Chunks are named by their hashes, so their replies were taken from any timeline, and that word with them.

## Fix
The word counts only from a donor on the asker's own timeline. From another, the chunk is merely missing.

## Cost
A replica that has yet to enter its donor's timeline learns of an erasure only from a snapshot or the log.

## Test
`TestOnlyADonorOnTheSameTimelineIsBelievedThatADocumentIsErased`.
