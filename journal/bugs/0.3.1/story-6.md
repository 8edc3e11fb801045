# story-6: a reopening got 200 and did nothing

Found by a tester of the core.

## How it showed
Somebody had used its key to resolve that comment.

## Cause
A retry was known by its key alone.

## Fix
A key names one person's request for one act.

## Cost
The pin has one more field, which 0.3 skips.

## Tests
`TestTheRetryOfAResolutionThatChangedNothingUndoesNothing`.

A tester of the fix found that a resolution which an unreleased build had recorded under another's name was then not known (rivals-1). A pin with no asker now matches anyone's key.
