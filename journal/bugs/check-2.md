# check-2: the retry of an accepted suggestion got 200 at one site, and then 202 `pending` at another

## How it showed
The black-box rule `retry-refused`, once. That record was not kept, and its seed did not show it again. The staged test below gives the same answers.

## Cause
A site that knew the ID but no verdict said `pending`, though it might have missed the decision. The answer has no `stale` to warn of that.

## Fix
A retry that finds no verdict waits until the site has all that was acknowledged before it, as a fresh read does, and looks again. A site that cannot be sure answers 503.

## Tests
`TestRetryOfAnAcceptedSuggestionIsNeverPending`, which fails without the fix.

## Cost
The retry of an undecided suggestion or rewrite takes a round trip more, and is 503 at a site that is cut off. First attempts, and retries whose verdict is known, do not wait.

## Found by an independent check
One case is still open. A site that missed the suggestion too logs the retry as a first attempt as soon as it is back, and answers 202 `pending` with `duplicate` false (`TestBugRetryAtASiteThatMissedAnAcceptedSuggestionIsPending`; three rounds of four).
It cannot tell the two apart, so a fix must have every suggestion wait until its site is up to date, as `if_unchanged` does. That has not been tried: it must first be held against promise 6.
