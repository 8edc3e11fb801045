# undo-format-4: undo overwrites formatting that the page has not shown yet

## How it showed
Found by the author of the fix of undo-format-1. Ada centres a clause, a colleague aligns it to the right, and she undoes before her page shows that. The colleague's alignment goes.

## Cause
The page decides whether a property still has the step's value, from the structure that it last fetched. The operation that it sends has no condition.

## Fix
`format` and `paragraph` can have a condition, `if`, and undo and redo send one. The cluster checks it at the request's base, which covers an undo that has waited offline.
A change that the base lacks must win too. Its author saw the step, so its stamp has a greater counter. The operation therefore takes a stamp just above the one that it takes back, and not the next.

Fetching the structure first lost: it would only have narrowed the gap.

## Tests
"undo keeps a colleague's formatting that the page has not shown yet" in `web/browser/undo.test.ts`. `internal/core/structure/condition_test.go` has the concurrent case, and holds random requests against a model.

## Cost
One more field in the API, and nothing new on disk. Undo sends an operation for each property, so it passes the 1,000 that a draft stores sooner.
An undo that takes out an LF is not covered: [undo-format-5](undo-format-5.md).
