# hidden-typed-1: words that are typed behind others while those are being hidden become hidden too

## How it showed
Found by the author of the fix of a regression of [hidden-copied-1](hidden-copied-1.md#a-regression-words-that-were-typed-behind-such-a-paste), in a browser on real nodes.
Paste a clause that ends in hidden words, and type on about 250 ms later. The first key was hidden, and the clean export lacked it. That was with a fix which has since been undone. Without it, all that is typed before the formatting is sent is hidden too: for about 0.3 s, or while the page is offline.
The editor draws such words as hidden.

## Cause
The edit's base lacks the operation that hides, so the two are concurrent. The cluster gives words that are written at the end of a range the formatting that a concurrent operation gives the range, `hidden` included, whichever arrives first.

By reading, a paste in the same page has a like fault if its last words are hidden by a text style: the waiting operation gives that style to what is typed behind them.

## What stayed open at first
The fix of the page's part [did more harm](hidden-copied-1.md#a-regression-words-that-were-typed-behind-such-a-paste). None was tried of the cluster's, for want of time. The page could keep typing back while an operation that hides is on its way, or the cluster could end such an operation at its last character.

## Test
"words that are typed behind hidden ones, while those are being hidden, stay visible" and "words that are typed behind a waiting paste…" in `web/browser/undo.test.ts` are expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
