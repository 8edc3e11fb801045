# clients-15: formatting was refused after a reload with unsaved typing

Found by an independent check of f9f5be0.

## How it showed

Formatting vanished with "this ID was used for a different edit".

## Cause

Its IDs were made from the draft's writer and a count that began again at 0.

## Fix

They come from the client, whose writer is new in each page.
Unsaved formatting is now also held in the draft, under the ID that it will have, so it survives a reload or a crash. That ends a limit of known-23. It also waits for a new sign-in, where a 401 used to drop it.

## Tests

The third test of `web/browser/drafts.test.ts`, which failed before the fix, and the two after it.

## Cost

The draft is written more often while formatting is unsaved.
