# Two shards asked for an override after one wipe (open)

`TestBatchesAndRangesWhileNodesFail` showed it once, on a crowded machine. The cause is not known.

## What was tried
The simulator ran that test's faults, without clients, while every node paused at random for up to 4 s. All 45 seeds came to rest. So did 200 s of further seeds with random drains.

## A lead
The words of `ErrLostDisks` have a second source, which is not rule 10: `Replica.waitsForLostTexts`, which 8f8b22d4 has too.
It holds while a replica lacks texts and both other sites need a snapshot from it. A stand-in that is still copying could be in that state beside one blank site and one that is behind.
Its neighbour would not take the shard back, since the stand-in has been in a view. That needs large texts under load, which the seeds above lacked. It was not reproduced.
