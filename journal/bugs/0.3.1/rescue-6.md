# rescue-6: a wall that a node with a full disk confirmed was in no audit log

Found by a tester of the operator's tools.

## How it showed
After a clean stop of that node, no site had its record, nor that of a revocation.

## Cause
Only the record of a read was given to other nodes.

## Fix
So is that of any act which goes on without its own disk, and of a refusal.

## Cost
Such an act waits up to 2 s more at a node whose disk fails and that is also cut off.

## Tests
`TestAnActThatGoesOnWithoutItsDiskIsRecordedAtOtherNodes`.
