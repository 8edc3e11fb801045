# operator-3: a restart in a node group makes other nodes refuse to name versions

**Open.**

## How it shows
A tester of the operator's tools saw 503 "no answer in time" at nodes that were not restarting, against promise 16.

## Cause
Naming a version is up to six writes in turn, and some reads, under one deadline of 4 s. Each can wait for a shard that moves.

## Fix
No fix was tried. A deadline for each write would break the 5 s in which every request is answered, so it needs fewer writes in turn.

## Test
`TestBugNamingAVersionFailsIfEachOfItsWritesWaitsALittle` is marked as expected to fail.
Links of 400 ms each way stand in for the moves' waits, so that it is certain. An edit then succeeds, and naming a version gets the tester's very answer. No node restarts in it.
