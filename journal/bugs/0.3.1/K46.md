# K46: a node whose disk hung served reads with no record

## How it showed
The documents gave it as a limit.

## Cause
A read waited half a second for its record, and the failure was then dropped. A refusal did not wait at all.

## Fix
After that half second the node asks the others to save the record in their own streams. The read goes on once any disk has it, and otherwise gets 503. A refusal is saved before it is answered.

## What stays
Beyond its rate the log only counts. Nothing is ever removed from it, so without that bound one client could fill every node's disk.

## Cost
A node with a hung disk serves reads a round trip later, and none if it is cut off too, or if all its peers are of an earlier build. The log may have such a record several times. A 401 or 403 waits for a sync.

## Tests
`TestAReadsRecordIsOnSomeDiskOrTheReadFails`, `TestNoWordsAreShownWithoutARecord`, and on real nodes `TestAHungDiskKeepsNoOtherSiteFromGivingTheAuditLog`.
