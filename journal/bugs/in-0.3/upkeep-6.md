# upkeep-6: after a restore under slow clocks, one old disk stops shards at every site

Open. A tester restored node groups with every clock an hour slow, and then started one node on its disk from before. Half the shards moved at all three sites at once, and waited.

## Cause
Claims to shards outbid those of the time that a restore gave up only by the wall clock. The old disk's table won.

## What has changed
By [groups-5](groups-5.md) and [upkeep-2](upkeep-2.md), the displaced copies take their shards back, and one from another timeline is set aside. The tester's case still waits: all three replicas have restarted, and the old disk has the highest ballot.

## Options, neither built
- A working host could outbid a claim that is far above its own. So would a node that wakes after an override.
- A node that starts could take the running nodes' table in the place of its own. One that had long been paused would then wind it back.

## Test
`TestBugAnOldTableBringsBackMovesAfterARestoreUnderSlowClocks`.
