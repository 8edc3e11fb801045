# documents-14a: a second revert put a deleted clause back twice

Found by an independent check of f9f5be0.

## How it showed

An author deleted a clause, and a revert of that was accepted. A second revert, since the same time, proposed the clause again.

## Cause

A revert did not notice that somebody had inserted the deleted words again.

## Fix

A deletion is forgotten once another's edit inserts exactly its words at its place.

## Tests

`TestASecondRevertDoesNotPutBackADeletedClauseTwice`.

## Cost

A revert looks up the place of each of the others' inserts twice. Words that came back in another way are [history-new-4](history-new-4.md).
