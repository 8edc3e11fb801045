# undo-format-4: undo overwrites formatting that the page has not shown yet

## How it showed
Found by the author of the fix of undo-format-1. Ada centres a clause, a colleague aligns it to the right, and she undoes before her page shows that. The colleague's alignment goes.

## Cause
The page decides whether a property still has the step's value, from the structure that it last fetched. The operation that it sends has no condition.

## Still open
No fix has been tried. Fetching first would narrow the gap, but not close it for an undo that waits offline, or a colleague at another site. That needs an operation which loses to any other change.

## Tests
"undo keeps a colleague's formatting that the page has not shown yet" in `web/browser/undo.test.ts`, which is expected to fail.
