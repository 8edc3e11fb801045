# check-2: the retry of an accepted suggestion got 200 at one site, and then 202 `pending` at another

Found by an independent check of the fixes.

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

## The rest, found by an independent check
A site that had missed the suggestion too logged the retry as a first attempt as soon as it was back, and answered 202 `pending` with `duplicate` false.
It cannot tell the two apart. So every suggestion, once it is recorded, now waits until its site has all that was acknowledged before the request began, and then looks for a verdict.
That is the bound which a read reports as its staleness, so the wait ends wherever promise 6 has a site fresh: entries that are stuck do not hold it up. A failure to look up the verdict is now a 503 too, and no longer `pending`.

`TestRetryAtASiteThatMissedAnAcceptedSuggestionIsNeverPending` failed in three rounds of four before.
The cost is up to a round trip more for each suggestion, unless a probe has come back while it was being committed.
