# audit-new-3: one damaged block of the audit log at each site lost all of it

## How it showed
A tester of the operator's tools saw that one damaged block costs a node its whole audit log. The author of the fix of [audit-new-2](audit-new-2.md) then damaged a different block at each site, so that every record was still on two disks. When the three met their damage together, the whole log was lost.

## Cause
A node's own records were salvaged whole or not at all, its revocations and walls among them. To be refilled, it reads all of another node's log, and so finds that one's damage, as in [replication-2](replication-2.md).

## Fix
Damage to the log no longer costs the node's other records. A salvage keeps the log's records before and after the damage, and the log makes its other rows again from them. A node fetches only what it lacks, and can then give the others what lay beyond its gap.

## Tests
`TestADamagedBlockOfTheAuditLogAtEachSiteLosesNoRecord` and `TestSitesThatEachSalvagedPartOfTheLogMakeItWhole`.

## Cost
The start after such damage reads the whole log once more. Each write of records also looks for the next one.
The records between two damaged blocks were still dropped: see [audit-new-4](audit-new-4.md).
