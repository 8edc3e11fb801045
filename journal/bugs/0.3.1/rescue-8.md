# rescue-8: a node with a full disk gave an audit log that had stopped

Found by a tester of the operator's tools.

## How it showed
Its neighbour had taken its shards, so the site was fresh. `audit` lacked all later records, with no warning.

## Cause
The log said that it might lack records only after damage.

## Fix
It also says so from when its disk refuses another node's records, until it has fetched them.

## Cost
None.

## Tests
`TestALogThatCannotSaveOtherSitesRecordsSaysThatItMayLackSome`.
