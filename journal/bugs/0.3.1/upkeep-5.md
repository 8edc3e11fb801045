# upkeep-5: restoring a zip again put back words that someone had deleted

Found by a second tester of the operator's tools.

## How it showed
After a restore, the last author's sentence was deleted. A second run put it back, and exited with 0.

## Cause
How far an earlier run had come was judged by the text alone.

## Fix
A restore only inserts. So it goes on only if the history has no deletion, and otherwise leaves the document alone and says so. A deletion that has expired from the history cannot be seen.

## Cost
One read of the history for each document that is not yet whole.

## Tests
`TestRestoringAZipAgainPutsBackNothingThatWasDeleted`.
