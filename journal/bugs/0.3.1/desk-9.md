# desk-9: a stray key and its undo destroyed her suggestions

Found by a tester, in Chromium on three real nodes. The fix of office-9 caused it.

## How it showed
She typed over three suggestions and pressed Ctrl-Z. Two were rejected for good.

## Cause
Only a cut remembered the suggestions that it replaced.

## Fix
Whatever replaces suggestions of hers remembers each whole, and undo suggests them again.

## Cost
They come back under new IDs.

## Tests
`web/browser/suggested-moves.test.ts`.
