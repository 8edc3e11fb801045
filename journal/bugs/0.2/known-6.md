# known-6: a conflict of over 4 MiB could not be settled

Found by an independent check of f9f5be0.

Also found as documents-11.

## How it showed

Two people pasted the contract at once, or one rewrote all of it while another typed. Every settlement got 413.

## Cause

A settlement was recorded as a suggestion with all the old words, under a suggestion's bound on old and new words together.

## Fix

It keeps no old words, which were never compared. Its new words are bounded as any edit's are.

## Tests

`TestALargeConflictCanBeSettled` and `TestAConflictOverTheWholeContractCanBeSettled`.

## Cost

The deciding site copies a settlement's text, of up to 16 MiB, on its loop.

## Independent check

Settlements of 2 bytes, 300 KB and 15 MiB under IDs of 128 characters were each applied once, and their retries at another site were duplicates.
