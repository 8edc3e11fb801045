# known-23: a decision that was not yet confirmed did not survive a reload

Found by an independent check of f9f5be0.

The other parts of known-23 are [clients-8](clients-8.md), [clients-9](clients-9.md) and [clients-15](clients-15.md).

## How it showed

While Accept, Reject, Resolve or Settle waited for a site, the bar said "Saved on two sites". After a reload the decision was gone, and with it the words that had been written to settle a conflict.

## Cause

The cards called the API themselves, past the outbox.

## Fix

A decision is kept in the outbox until it is answered. The page that made it shows a refusal as before. A later page sends it again, a settlement under the same ID, and lists a refusal under "Not saved yet".
"Accept all" of one author is still stopped by closing its dialog or the page, as it says.

## Tests

"decisions that are not confirmed…" in `web/browser/suggesting.test.ts`.

## Cost

The outbox has a new kind of item in the browser's storage.
