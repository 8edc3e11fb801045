# audit-crowded-1: beside a burst of refusals, the audit log did not say which documents were erased

Found by a tester of the operator's tools.

## How it showed
Six editors each sent one batch of 1,000 edits that were refused, while an administrator erased documents at the same node. All 160 erasures got 204, and 109 were only counted.

## Cause
All records shared 4,096 places while they waited for the disk. One that found none was counted, and `Save` took the saving of the others for its own.

## Fix
Refusals have 4,096 places of their own. If the other places are full, `Save` has them written first. If there is still no room it fails, so the act gets 503.

## Tests
`TestOtherNamesRecordsDoNotCrowdOutAnActs`. `TestAnActIsRefusedIfItsRecordFindsNoRoom` also held before, and guards the new path.

## Cost
Twice as many records can wait in memory. As before, a refusal, a read or an act that never waits is only counted, under its own name, if its places are all taken.
