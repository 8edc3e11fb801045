# groups-1: a shard could not return to a node that was still loading one of its documents

Found by an independent check of f9f5be0.

## How it showed
One client made a document that takes a minute to load. Its shard moved away from a node and back, and then took no edits for a minute, at one site or at all three.

## Cause
A load could not be cancelled, and a shard cannot start again at a node until its old jobs there have ended. Those that had not begun still waited for a core.

## Fix
A merge can be abandoned before any edit (`text.Doc.Unless`), also inside a batch or while old versions are being decoded, since an edit's size does not tell its cost.
Loads, merges, the history's replays, and the reading and writing of images all give up once their replica has stopped, or has installed a snapshot. A stopped replica's jobs leave the queue for cores.

A node still claims a shard whose old jobs have not ended. That now lasts for one edit, or one step of purging. The copy that an image makes of a short text's old versions cannot be abandoned.

## Tests
`TestAShardReturnsToANodeThatWasLoadingIt` and `TestNoSiteWaitsForAStoppedReplicasLoad` (the reproductions; tag `long`): 4.9 s for 62, and 0.5 s for 56.
`TestABatchIsAbandonedBetweenTwoEdits`, `TestALoadGivesUpWhenItsSetIsClosed` and `TestAStoppedReplicasJobDoesNotWaitForACore`.

## Cost
One atomic read for each edit that is merged in a job.

## Independent check
The diff was read for an abandoned text or image that is used afterwards, and none was found. The three unit tests fail with their parts of the fix taken out.
