# core-5: a cut-off site answers 503 to a plain read of a legal hold (open)

## How it showed
Found by a tester of the core. The other settings are given, marked stale, and the API's page said the same of this one.

## Cause
That read is always fresh, on purpose. The page left that out.

## Why it is open
The page now says so. An independent check found that to be only a weaker promise 6, and no fix.

## What failed
A first fix gave the hold marked stale. Another tester showed that `quillmesh legal-hold` then called a held document not held, where it had failed over and been right. Clients of release 0.3 would always do so. That is worse than a 503, so it was undone.
The script that first showed this still gets its 503.

## Tests
`TestACutOffSiteGivesNoStaleLegalHold`, `TestBugACutOffSiteGivesNoLegalHoldEvenToWhoeverAcceptsAStaleOne`.
