# upkeep-3: `staleness_ms` left out the wait for the audit record

## How it showed
Found by a tester of the operator's tools. At a node with a frozen disk, an answer said 14 ms and lacked an edit from 450 ms before.

## Cause
The figure was fixed first, and the first byte then waited for the record.

## Fix
Every figure of staleness is taken after that wait.

## Cost
None.

## Tests
`TestStalenessCountsTheWaitForTheRecord`.
