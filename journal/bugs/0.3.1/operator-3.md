# operator-3: a restart in a node group made other nodes refuse to name versions

**Fixed.** A tester of the operator's tools saw 503 "no answer in time" at nodes that were not restarting, against promise 16.

## Cause
A naming was a fresh read and up to five writes in turn, under one deadline of 4 s. Each can wait for a shard that moves. A last read then failed if the time had run out, though the version had its name.

## Fix
Three steps are in turn: the look at the name beside the making of the index, the note of the attempt beside the making of the copy, and the text. A write that is known to have won needs no read after it.
The note of success may be cut short, as before.

## Cost
None. Three steps can still outlast 4 s, if each waits for over a second.

## Test
`TestAVersionIsNamedThoughEachOfItsWritesWaitsALittle`.
