# groups-3: naming a version during an erasure got 409

## How it showed
Found by a tester of node groups, in 59 of 80 races.

## Cause
Any missing copy was taken for a version that had been deleted.

## Fix
The document itself is looked for first. If that is gone, the answer is 404.

## Cost
One fresh read before that 409.

## Tests
`TestANameIsTakenOnlyIfItsDocumentStillExists`.
