# papers-10: a version whose name was erased stayed readable beyond the retention

Found by a tester of rescue-5's fix, which caused it.

## How it showed
Its structure was still given at all sites, seven retentions later.

## Cause
Its origin went only when some edits expired, and a closed deal has none.

## Fix
A document that has several origins and an erased name is looked at in each search.

## Cost
Each search reads the named copies of such documents. There are 400 searches in a retention.

## Tests
`TestAVersionWhoseNameIsErasedExpiresThoughNobodyEdits`.
