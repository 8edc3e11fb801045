# later-3: words that were nudged were pasted as a script

Found by an independent check of the later fixes.

## How it showed
A raise of one pixel made 100 into 10⁰.

## Cause
The fix of page-15 took any length for a script.

## Fix
A length counts only beside a size of the words' own. Word's `mso-text-raise` never does, since Word gives its scripts as tags.

## Cost
Words that a length raises at their full size are pasted plain, as in 0.3.

## Tests
`web/browser/kept.test.ts`.
