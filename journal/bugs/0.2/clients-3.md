# clients-3: a selection took in words that arrived later, and the next key deleted them

Found by an independent check of f9f5be0.

## How it showed

An agent added a sentence in the middle of a selection, off the screen. Delete took it.

## Cause

A selection was only its two ends.

## Fix

`Arrivals` (`web/src/view/arrivals.ts`) keeps what others put into the selection, and every key, paste and cut leaves that out. A cut copies only what it takes. A notice says that words were kept.

## Tests

The first two tests of `web/browser/unseen.test.ts`, which failed before the fix; "a cut leaves…" there; and `web/test/unseen.test.ts`.
The first one checked only after the key that the sentence had never been drawn. A sentence that is spared is drawn then, so the check now comes just before the key.

## Cost

Words that arrive in plain sight are spared too, until they are selected afresh. A selection ends if over 5,000 changes go into it.

## Independent check

The moved precondition is as strict: it holds until the key, and the last assertion is the same. The random check pauses over selections while agents write, and fails with this fix taken out.
A script that rewrites the page's elements over a selection, with no input event, is still taken at its word.
