# known-45: a lost write-ahead file was not always noticed, and a wrong cold history was never mended

Found by an independent check of f9f5be0.

## How it showed
A store that had lost a write-ahead file which held only the commit that began it opened with later commits, and without that one.
A cold history that was wrong under a good checksum failed its document at every edit on an old base, for good. When the next image was written, the panic was not contained, and stopped the whole replica.

## Cause
A number went with the first commit after Pebble had reported a new file. The commit that made the file was already in it, and carried none. A cold history is not decoded until it is needed, and nothing replaced it then.

## Fix
Every commit writes a key with its own number, and deletes the one before (`store/chain.go`). Whatever is lost between two commits leaves a key too many, however the commits fall into files.
The numbers of format 8 are still checked when such a disk is first opened.
A cold history or an image that cannot be decoded now fails only its document, whose image is then [made again from the history](disks-3.md).

## Tests
`TestALostWALOfOneCommitIsNoticed`, which is the reproduction, and `TestAGapInTheMilestonesOfFormat8IsStillNoticed`. `TestAWrongColdHistoryIsMadeAgain` forges one, and needs it for an edit and for an image.

## Cost
About 25 bytes in each commit, and commits enter Pebble one at a time, though they still share syncs. `BenchmarkCommit` was no slower, with 1 writer or 64.
The loss of the newest file still looks like an old disk, which is what it is.
A read of an old version does not set off the mending: it gets an error until an edit or an image does. Nor is a history replayed whose start has expired, since that would lose conflicts which the other sites still list.
A forgery that decodes is still believed. Nothing on a node's disk can prove it false to a node whose disk the forger can write.
