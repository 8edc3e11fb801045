# A restore erased a document that had been brought back

Status: fixed. Found by an independent check, as operator-2 and undone-erasure.

## How it showed
A document was erased, brought back by a restore or an override, edited and put on hold. The next restore left it out, without a word.

## Cause
A restore applied every erasure in the store, also those of histories that had been given up.

## Fix
Each erasure has its shard's timeline, and the last history says what is erased. A restore to before an erasure that was undone asks. Each new timeline costs a list of the shard's tombstones.

## Tests
`TestAnErasureThatWasUndoneCountsOnlyIfAPersonSaysSo`, `TestADocumentThatWasBroughtBackByHandSurvivesARestore`.
