# K35: edits are refused while an upgrade converts their document

**Open.** Known from the project's own documents and journal.

## How it shows
After an upgrade, a large contract's first edits [got 503 for 16 to 20 s](../../measurements/check-of-sheets.md) on busy cores.

## Cause
The first edit begins the conversion, and every edit waits for it, for 3 s at most.

## Fix
None for the conversion. No new edit may be logged before it, and no request may wait over 5 s, so a fix must let edits of the old format go on beside it.

**A stop that outlasts `--stop-within`** is mended. A tester saw stops of 17 s with 10,000 documents a shard: the 15 s ran out, and the node then broke off the changes that its neighbours had under way.
It now turns new requests away, which go to another site, and finishes the rest. That makes a stop up to 3.5 s longer. `TestAStopThatRunsOutOfTimeFinishesWhatItsNeighbourAskedOfIt` shows it.
A change that is sent in the very moment when the links close can still get 503.

## Test
`TestBugEditsAreRefusedWhileAnUpgradeConvertsTheirDocument` is marked as expected to fail.
It keeps the conversion's job from a core for 5 s of virtual time. The smaller parts are not shown: a handed-over edit's missing `overlap` and `to_check`, a backup that a move breaks off, and a drain that a restart forgets.
