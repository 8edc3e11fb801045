# typing-6: the cursor could not stand just before suggested words

Found by a second tester, after [screens-1](screens-1.md) was fixed.

## How it showed
A click before them put the cursor behind them, where Backspace is refused.

## Cause
Both sides of the suggested words are one position.

## Fix
A click before them draws them behind the cursor, for as long as it stays there. ProseMirror's `relaxedSide` was tried first, and did not help.

## Cost
The arrow keys still pass them in one step.

## Tests
`web/browser/pending.test.ts`.
