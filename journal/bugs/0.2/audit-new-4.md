# audit-new-4: two damaged blocks at each site lost half the audit log

## How it showed
A tester of the fix of [audit-new-3](audit-new-3.md) flipped a byte in two tables at each site. Every record was still on two disks, but each node then answered without some 20,000 of 45,455.

## Cause
A salvage read the records forwards to the first damaged block, and backwards to the last. It also read them through Pebble, where a damaged block hides the other tables' rows between its first key and its last.

## Fix
Records are never changed or removed, so any copy of one is right. A salvage now reads each table and write-ahead log alone, and goes on behind a damaged block by the table's index. That needs no manifest, so the records are also kept when the rest of the store cannot be opened.

## Test
`TestASalvageKeepsEverySpareRowThatIsSound`, with random rows and damage.

## Cost
Such a salvage opens every table once more, and the store now uses Pebble's packages for tables and logs. [audit-new-5](audit-new-5.md) and [audit-new-6](audit-new-6.md) were fixed later.

## A damaged manifest
A tester of this fix flipped one bit late in a manifest. Pebble took that for an unfinished record, and deleted the tables that it no longer listed, before the store had noticed any loss. So the salvage found none of their records.
Pebble now deletes no table at a start until the store is known to be whole: `TestAStartDeletesNoTableThatADamagedManifestHasLost`. The tester's script then kept all 100 records in each of its nine cases.
