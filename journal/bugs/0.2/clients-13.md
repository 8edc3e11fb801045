# clients-13: suggest mode dropped or scrambled what was typed

Found by an independent check of f9f5be0.

## How it showed

A suggestion to strike unsaved words vanished. After a reload, one on unsaved words lost its place, as did a comment. When " net" was accepted while its author typed on, the result was "tax net".

## Cause

Unsaved text has no offsets, so the request had none or wrong ones, and only the page that made it could correct them. Nothing noticed that a suggestion being lengthened had been accepted.

## Fix

- A suggestion or comment that touches unsaved typing is held in that typing's draft, by positions that `Sync` moves (`web/src/sync/held.ts`). Whichever page finishes the draft gives it offsets. If its place is lost, it is shown as refused.
- When the text comes to read as the shorter suggestion would have it, the longer one is cut down to the rest, and the cursor goes after the accepted words.

## Tests

`web/browser/suggesting.test.ts`, whose first three tests failed before the fix. "what is held…" in `web/test/sync.test.ts`, and "once a shorter suggestion…" in `web/test/review.test.ts`.

## Cost

A draft has a new field, `held`.

## Independent check

The reproductions pass unchanged, and in the random check a reviewer accepts suggestions while they are typed. If someone else happens to write just the suggested words there, what is left to suggest still gives the text that its author meant.
