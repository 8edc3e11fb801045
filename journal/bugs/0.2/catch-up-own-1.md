# catch-up-own-1: `catch-up` gave the caller's own rewrite as other people's words

Found by a tester of the core. It needed no fault.

## How it showed
An `if_unchanged` edit got 200 `applied`. Given as `own` to `catch-up`, it was answered with an empty `own`, which means that the version lacks it.

## Cause
The route dropped the edit's mode, and looked for the key of a plain edit. A suggestion's words are written by its acceptance, under another key.

## Fix
For the modes `if_unchanged` and `suggest` it looks for that key.

## Tests
`TestCatchingUpKnowsTheCallersOwnRewrite`.

## Cost
None.
