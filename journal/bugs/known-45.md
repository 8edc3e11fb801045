# known-45: a lost write-ahead file was not always noticed

## How it showed
A store that had lost a write-ahead file which held only the commit that began it opened with later commits, and without that one.

## Cause
A number went with the first commit after Pebble had reported a new file. The commit that made the file was already in it, and carried none.

## Fix
Every commit writes a key with its own number, and deletes the one before (`store/chain.go`). Whatever is lost between two commits leaves a key too many, however the commits fall into files.
The numbers of format 8 are still checked when such a disk is first opened.

## Tests
`TestALostWALOfOneCommitIsNoticed`, which is the reproduction, and `TestAGapInTheMilestonesOfFormat8IsStillNoticed`.

## Cost
About 25 bytes in each commit, and commits enter Pebble one at a time, though they still share syncs. `BenchmarkCommit` was no slower, with 1 writer or 64.
The loss of the newest file still looks like an old disk, which is what it is.
