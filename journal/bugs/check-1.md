# check-1: a site that missed an erasure acknowledges and charges edits that were sent after it (open)

## How it showed
The black-box rule `erased-edited`, in 2 of 8 runs. A site that had just healed or resumed answered 200 to an edit that was sent seconds after the erasure's 204, and the ledger kept its charge.
Only an edit that races with the erasure is meant to fare so. The site is stale at that moment, so the contract's own words hold, and no erased text comes back.

## Cause
An erasure waits a second, so that every site has heard of it or is stale. But a stale site logs edits as soon as it hears another, a round trip before it has what it missed.

## Fix
None yet. An edit could wait while its site is over a second behind the moment at which it arrived. That is on every edit's path, and makes a lagging site slower to acknowledge, so it must be held against promise 6 first.

## Tests
`TestBugSiteThatMissedAnErasureChargesEditsAfterIt`.

## Cost
None.
