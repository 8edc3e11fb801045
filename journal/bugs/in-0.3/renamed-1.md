# renamed-1: a renamed person's retry got 409 once its history had expired

## How it showed
It was left over from [the first fix](../renamed-1.md).

## Cause
The real name is part of an edit's content, and only the history had the former one.

## Fix
If the history since the request's base is no longer whole, and that base is too old, the content counts as forgotten. The answer is then `duplicate`, as the contract says.

## What is left
It is still a 409 if the history has expired while the base is usable, which takes a retention of under seven days, or if the document has been erased. `duplicate` would there hide a real reuse of the ID.
A batch of many reused IDs can still get 503 for those that a second does not reach.

## Cost
One more read for such a 409.

## Tests
`TestARetryUnderAnotherRealNameIsKnownThoughItsHistoryHasExpired`.
`TestBugARetryUnderAnotherRealNameIsRefusedIfItsBaseOutlivesItsHistory` shows the 409 that is left while the base is usable.
