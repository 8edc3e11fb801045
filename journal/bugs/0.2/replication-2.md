# replication-2: one flipped byte threw away a whole store

Found by an independent check of f9f5be0.

Also promises-8, and the part of known-45 about cold data.

## How it showed
A read that met one bad byte emptied the node, which lost an acknowledged edit in another shard while a second site was lost. The refill then met the next site's bad byte. `disk save` succeeded with copies that `disk restore` refused.

## Cause
A checksum error in one value counted as damage to the whole store. Nothing read old data, and a backup copied files unchecked.

## Fix
- A damaged large value is an error for its reader alone, and is reported to its replica (`core/replica/damage.go`).
- A damaged chunk counts as absent (`core/chunk/damage.go`), so it is fetched again. `core/document/mend.go` gives the document a new image or copies its text, opens a gap over just the history that needs the chunk, and drops an unreadable segment only once that gap is filled. A damaged index is made afresh. The history answers 503 meanwhile, where it would have taken the damage for a hole.
- For any other large row the shard is copied afresh. A running replica does that only while both other sites are sound, and a shard is erased only if some other site lacks no text or history.
- After damage to one of Pebble's tables, `store.Salvage` carries every shard that can be read whole over to a new store.
- Each node patrols its disk. A backup reads every row through its checksum, and starts again once the damage is mended; meanwhile the node reads the rest of its disk at once, to find any more. A restore goes on past a damaged large value.

## Tests
The reproductions: `TestAFlippedByteSparesTheOtherShardsOfTheLastGoodCopy`, `TestFlippedBytesAtTwoSitesStopNoOtherDocument`, `TestFlippedBytesAtAllSitesAreMendedAndBackedUp`, `TestDiskSaveSucceedsOnlyWithACopyThatCanBeRestored`.
New: `TestADamagedTableSparesTheOtherShardsOfTheLastGoodCopy`, `TestARottedHistoryIsMendedFromAnotherSite`, `TestADamagedLargeValueCostsOnlyItself`, `TestSalvageKeepsEachPartThatCanBeReadWhole`, and `document/mend_test.go`.
Two tests asserted that a damaged large value sets the store aside. They now assert that it does not, and that the value is mended.
`verify` also ran for 150 s at 1,500 edits a second while a byte was flipped in one node's large values 54 times. Every promise held, and that node's backup then succeeded and was restored.

## Cost
The patrol reads 4 MB a second. A start after damage to a table first copies Pebble's rows, and needs room for them.
Damage among the small values, other than chunks and indexes, still costs the whole of its shard at that site, without asking the others first, though the old store is kept. Damage to the write-ahead log or the manifest still costs the store.
A document whose image is damaged at all three sites waits, though its history could make the text again.

## Independent check
It held with every large value rotted at two sites at once, at the donor of a refill, and at a node that was being drained: all texts and histories came back. `TestADamagedRowOfTheLogIsMendedFromAnotherSite` is new.
`verify` ran for 90 s at 300 edits a second, with kills and cuts, while 44 bytes were flipped in two sites' large values. Every promise held. `verify --faults rot` now draws that.
It left a lost write-ahead file, which is now fixed ([known-45](known-45.md)), and damaged tables at two sites.

## Damaged tables at two sites
Any damage to a table cost its shard, and a shard that two sites have lost waits for an override. Most of a table is chunks and indexes, which can be had again.
A salvage now keeps the shard if the damage is among those. It carries over each chunk that the other rows name, and one that it cannot read becomes a damaged large value, which is mended as above.
`TestDamagedChunksInTheTablesOfTwoSitesStopNoShard`, `TestDamageToReplaceableRowsCostsOnlyThem`. After a salvage the node reads its whole disk at once.

## Damaged logs at two sites
That left damage to the log, the records or the ledger of one shard at two sites. Both copies were blank after the salvage, so the shard waited for an override, though the third site had everything.

A salvage now keeps one row of such a shard: its hard state, with its view and the end of its logs (`core/replica/remains.go`). That takes only the last record of the log, the checkpoint and the view, so it need not read through the damage.
The replica counts as lost until it has fetched as much again, beside a site that holds a full copy (`core/view/damage.go`). From then on it is an ordinary restarted disk, so the view change and its model are as they were.

`TestDamagedLogsAtTwoSitesAreMendedFromTheThird` is the reproduction, unchanged but for its mark. The scenarios `two-damaged-logs` and `two-damaged-logs-lost-edit`, and the end of `TestOldDisksUnderFaults`, check that the sites go on only if nothing is lost.

It costs a field of the hard state. The shard still waits for an override if the third site has restarted too, if it lacks the end of both logs, or if at both sites the damage is in one of those four rows, the write-ahead log or the manifest.

## Tried and failed
To keep the log up to the damage would turn both disks into old ones, and an edit that only they held would then be lost in silence.
