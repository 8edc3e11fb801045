# audit-new-5: damage to a table's index or footer costs its sound audit records (open)

## How it showed
The author of the fix of [audit-new-4](audit-new-4.md) flipped the last byte of a table. The salvage kept none of its rows, though their blocks were sound.
The node fetches them again, so they are lost only if every node loses the same ones before any is mended. The store that was set aside still holds them, until it is removed.

## Cause
Only the index says where a table's blocks are, and only the footer where the index is. Likewise a write-ahead log is read only up to its first damage.
By reading, a second salvage, which follows if one of the node's own records is unsound, keeps no audit records either.

## What was tried
Nothing yet. A salvage could find the blocks by their checksums.

## Test
`TestBugADamagedFooterCostsATablesSoundSpareRows`.
