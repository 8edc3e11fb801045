# K37: one credential took a shard's last places across restarts

**Fixed.** Known from the project's own documents and journal.

## How it showed
After each restart a credential could take more of a shard's places, and of the disk. Over 30 restarts it took all of 100 places.

## Cause
Who had taken what was counted only in memory.

## Fix
The counts are the node's own records, under `n/usage/`. Those that have changed are saved every 5 s, and at a clean stop. An earlier build leaves them alone, so this needs no new format.

## The counts never fell
A tester saw by reading that an honest credential would then come to count as the heaviest, and be stopped with it. Now the counts halve every hour.
Plain fading would let a heavy name take the last room bit by bit. So no count fades below what is gone of that room: waiting gains at most half of it on the disk, and a ninth of the places.
Crediting whatever is freed would not do, since a compaction frees bytes that nobody has erased.

## Cost
One small commit in 5 s while there are edits. A restart no longer frees a heavy writer on a nearly full disk.
A crash forgets up to 5 s, and a start counts the edits that it replays twice. A node on an empty disk, or one that is handed a shard for the first time, counts from nothing.

## Tests
`TestOneCredentialLeavesAShardsLastPlacesAcrossRestarts`, `TestAWriterIsNotHeavyForItsAgeAndAHeavyOneGainsLittleByWaiting`, `TestOldCreationsCountNoMoreAndWaitingGainsFewOfTheLastPlaces`, and `TestWhatAWriterHasTakenOfTheDiskAddsUpAcrossRestarts` on real processes.
