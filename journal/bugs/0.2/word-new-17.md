# word-new-17: accepting a tracked deletion destroyed the bookmark of the inserted clause before it

## How it showed

An independent check of the fix of [word-new-4](word-new-4.md) found it. It came with that fix. A reference to the inserted clause then named nothing, and was no longer brought up to date.

## Cause

The bookmark's pin lay at the start of the deleted clause, and was cut with it. An imported change says itself which items it removes, but that was honoured only if it also inserted words.

## Fix

It is honoured of a deletion too (`structure/plain.go`).

## Tests

`TestAnInsertedClauseKeepsItsBookmarkWhenTheDeletionAfterItIsAccepted`, in `docx`.

## Cost

None.
