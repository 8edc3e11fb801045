# audit-new-5: damage to a table's index or footer cost its sound audit records

## How it showed
The author of the fix of [audit-new-4](audit-new-4.md) flipped the last byte of a table. The salvage kept none of its rows, though their blocks were sound.
The node fetches them again, so they are lost only if every node loses the same ones before any is mended. The store that was set aside still holds them, until it is removed.

## Cause
Only the index says where a table's blocks are, and only the footer where the index is. Likewise a write-ahead log is read only up to its first damage.
By reading, a second salvage, which follows if one of the node's own records is unsound, keeps no audit records either.

## Fix
If a table cannot be read in the usual way, the salvage looks through the file for the bytes that begin a block of rows, and takes each block whose checksum holds (`store/scavenge.go`).
That also replaces going on by the index. A write-ahead log is read chunk by chunk in the same way. The second salvage keeps the records too, and only a third gives them up.

## Tests
`TestADamagedFooterCostsNoSpareRow`, and on real processes `TestADamagedFooterAtEverySiteLosesNoAuditRecord`.
`TestDamageAnywhereInATableCostsOnlyTheBlocksThatItTouches` compares what is found after random damage with the table's own index, and `TestDamageToAWriteAheadLogCostsOnlyTheCommitThatItTouches` with what was written.
`TestAnUnsoundRecordOfTheNodesOwnCostsNoAuditRecord` shows the second salvage.

## Cost
The store knows the layout of Pebble's blocks and chunks, and those tests fail if a new version changes it. A salvage holds one damaged table in memory.
The rest of a damaged block or commit is still lost: no checksum vouches for it.
If a stored value is itself a well-formed block or chunk, and the one around it is damaged, its rows are taken for the store's.
