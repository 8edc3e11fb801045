# later-3: words that were nudged were pasted as a script

Found by an independent check of the later fixes.

## How it showed
A raise of one pixel made 100 into 10⁰.

## Cause
The fix of page-15 took any length for a script.

## Fix
Only `sub` and `super` count. A first fix also took a length beside a size, but an independent check showed that a real copy has both. Going by how long it is would be a guess.

## Cost
Words that a length raises are pasted plain, as in 0.3. That part of page-15 is open again, and its input has moved to a marked test.

## Tests
`web/browser/kept.test.ts`.
