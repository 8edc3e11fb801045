# upkeep-2: in a node group, the only copy of edits that a restore gave up was erased

## How it showed
A tester restored a whole cluster, and started one node of a group on its disk from before. Its files had 12 acknowledged edits, and 15 s later none. A lone node sets such shards aside.

## Cause
Only a running replica finds that its history was given up. A neighbour hosted those shards, so none ran, and the copies were erased as any that a move leaves behind.

## Fix
A later view proves that a copy's edits are kept only on the same timeline. An old copy from another is set aside.

## Cost
A timeline also begins when two sites reboot together. An old copy from before that is set aside too, though it has probably lost nothing, and stays until an operator deletes it.

## Test
`TestAnOldCopyFromAnotherTimelineIsSetAside`.
