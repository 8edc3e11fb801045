# documents-10: `if_unchanged` was applied over a change that had been acknowledged

Found by an independent check of f9f5be0.

## How it showed

A person changed "30" to "45" and got a 200. Only then did an agent send its rewrite of "30 days" to the far site, which decides. It got 200, and the text was "within 4560 days".

## Cause

The deciding site compared the words with what it had applied, and an edit is acknowledged once any two sites have it. A person's accept had the same fault.

## Fix

A site logs a request for a decision only once it is sure of every entry committed before the request arrived, as for `fresh=true`. The request then follows those entries, so the deciding site has them. A retry is recognised first, and does not wait.

## Tests

`TestIfUnchangedSeesEveryAcknowledgedChange`. The simulator requires the same of every accepted suggestion, and the mutant `bug-request-before-acknowledged-edits` takes the wait out. Seed 4 of `TestReviewsAndConflictsOfNearMisses` catches it.

## Cost

A rewrite, an accept, a rejection and a settlement each wait one more round trip to the nearest site, and are no longer logged while a view change keeps the site from being sure. Other edits do not wait.

## Independent check

The first reproduction passes unchanged, and a reading of the change found no way round it.
