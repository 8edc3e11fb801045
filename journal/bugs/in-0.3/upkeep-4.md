# upkeep-4: one node's hung disk stopped backups and the audit log at a healthy site

## How it showed
Found by a tester of the operator's tools. A node that restarted answered 503 for as long as the other disk hung.

## Cause
A node that starts waits for the log of every peer that answers probes. One whose disk hangs answers those, and nothing else.

## Fix
A peer that says that its disk is failing is treated as silent.

## Cost
Its records are fetched once it has recovered.

## Tests
`TestAHungDiskKeepsNoOtherSiteFromGivingTheAuditLog`.
