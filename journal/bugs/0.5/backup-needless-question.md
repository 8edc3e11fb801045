# A restore asked about a document that did not exist yet

Status: fixed. Found by an independent check.

## How it showed
A document was made and erased after `--at`, and a later restore undid both. The command refused until it was given `--undone-erasures`, which changed nothing.

## Cause
It asked about every such name that had no tombstone in the restored copy.

## Fix
It asks only if the copy's rows or log spell the name. That costs one pass over the shard, where the command would otherwise have refused. A name that is also some other word there is still asked about.

## Tests
`TestNobodyIsAskedAboutADocumentThatWasMadeAfterTheChosenTime`, `TestADocumentThatOnlyTheLogHasIsAskedAbout`.
