# promises-7: the history of a range, at a version, left out the edit that wrote it if that was sent to two sites

Found by an independent check of f9f5be0.

## How it showed
Eve's insert was logged at two sites. At a version with only one copy, a site that had merged the other first did not list her edit for her own word.

## Cause
The index gives the insert to the first copy, which that version lacks. The range was followed through the index all the same.

## Fix
If an edit that the version lacks has touched the range, the version's own last edits are replayed without it. See [operator-9](operator-9.md).

## Tests
`TestHistoryAtAVersionHasAnEditThatWasSentTwice`, which failed before the fix, and `TestOneVersionHasOneHistory`, whose edits have copies.

## Cost
See [operator-9](operator-9.md#cost).
