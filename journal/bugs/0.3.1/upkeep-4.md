# upkeep-4: one node's hung disk stopped backups and the audit log at a healthy site

## How it showed
Found by a tester of the operator's tools. A node that restarted answered 503 for as long as the other disk hung.

## Cause
A node that starts waits for the log of every peer that answers probes. One whose disk hangs answers those, and nothing else.

## Fix
A peer that says that its disk is failing is still asked, but is not waited for.
The first fix treated it as silent. A tester showed that a node which is only short of room says the same, and goes on recording reads, which the others then lacked.

## Cost
For a round trip after a start, the log may lack what only such a node has.

## Tests
`TestAHungDiskKeepsNoOtherSiteFromGivingTheAuditLog`, `TestNodesThatAreShortOfRoomAreStillAsked`.
