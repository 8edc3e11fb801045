# K37: one credential took a shard's last places across restarts

**Fixed.** Known from the project's own documents and journal.

## How it showed
After each restart a credential could take more of a shard's places, and of the disk. Over 30 restarts it took all of 100 places.

## Cause
Who had taken what was counted only in memory.

## Fix
The counts are the node's own records, under `n/usage/`. Those that have changed are saved every 5 s, and at a clean stop. An earlier build leaves them alone, so this needs no new format.

## Cost
One small commit in 5 s while there are edits. A restart no longer frees a heavy writer on a nearly full disk.
A crash forgets up to 5 s, and a start counts the edits that it replays twice. A node on an empty disk, or one that is handed a shard for the first time, counts from nothing.

## Tests
`TestOneCredentialLeavesAShardsLastPlacesAcrossRestarts`, and `TestWhatAWriterHasTakenOfTheDiskAddsUpAcrossRestarts` on real processes.
