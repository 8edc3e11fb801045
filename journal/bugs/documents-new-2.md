# documents-new-2: a replace on an expired base passed for the retry of any edit with its ID

## How it showed

An independent check suspected it. A `replace` whose base was too old, under an ID that a different and recent edit had used, got 200 `duplicate`, though it was never applied.

## Cause

Its offsets come from its base, so once that is gone its content cannot be compared with the ID's.

## Fix

Its old and new words are compared with those of the ID's entry in the history. If they differ, it gets 409.

## Tests

The last lines of `TestAReplaceOnAnOldBaseIsAnsweredAtTheNodeThatPassesItOn` (conformance).

## Cost

Such a retry reads one page of its author's history. If the entry is not there within two seconds, the content counts as forgotten, and the answer is `duplicate` as before.

## Independent check

The test fails without the fix. But an ID that was used for a suggestion, a comment or another author's edit is not in that page, and so still gets `duplicate` (`TestBugAReplaceOnAnOldBasePassesForTheRetryOfASuggestion`).
To refuse whatever is not in the history would refuse a true retry whose entry has expired.
