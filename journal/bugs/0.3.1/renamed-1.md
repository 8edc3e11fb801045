# renamed-1: a renamed person's retry got 409 once its history had expired

## How it showed
It was left over from [the first fix](../0.2/renamed-1.md).

## Cause
The real name is part of an edit's content, and only the history had the former one.

## Fix
If the history since the request's base is no longer whole, and that base is too old, the content counts as forgotten. The answer is then `duplicate`, as the contract says.

While the base is usable, the text has the name of whoever inserted anything since. The request is compared under each of that person's names there.

## What is left
It is still a 409 if the history has expired while the base is usable, and the text has no word of theirs under the former name. So it is in an erased document.
We tried `duplicate` for the latter. A tester showed that any person's different edit under a used ID then got 200 (`halves-3`), so that was undone. The hash has the name in it, and the name is gone.
A batch of many reused IDs can still get 503 for those that a second does not reach.

## Cost
One more read for such a 409.

## Tests
`TestARetryUnderAnotherRealNameIsKnownThoughItsHistoryHasExpired` and `…ThoughItsBaseOutlivesItsHistory`.
`TestBugARenamedRetryIsRefusedIfNeitherTheHistoryNorTheTextHasTheFormerName` shows what is left.
