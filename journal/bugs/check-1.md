# check-1: a site that missed an erasure acknowledges and charges edits that were sent after it

## How it showed
The black-box rule `erased-edited`, in 2 of 8 runs. A site that had just healed or resumed answered 200 to an edit that was sent seconds after the erasure's 204, and the ledger kept its charge.
Only an edit that races with the erasure is meant to fare so. The site is stale at that moment, so the contract's own words hold, and no erased text comes back.

## Cause
An erasure waits a second, so that every site has heard of it or is stale. But a stale site logs edits as soon as it hears another, a round trip before it has what it missed.

## Fix
An edit, a reservation or a model call waits until its site has all that was acknowledged a second before it arrived. A site that is not stale never waits, and promise 6 says that two which reach each other are not.
So does the creation of a document that seems to exist, which the black-box rule `erased-create` then caught getting 200 (seed 290032).

## Tests
`TestSiteThatMissedAnErasureChargesNoEditAfterIt` is the reproduction. `TestStaleSiteLogsNoEditOrHoldForADocumentThatMayBeErased`.

## Cost
A stale site acknowledges later, by up to as much as it is behind, and answers 503 `behind` if that is over 3 s. Retries of applied edits do not wait. A site that is cut off answers 503 to the creation of a document that it has.
Two scenarios need a stale site to log an edit. They now ask for that, with `erasure-wait=1h`, and expect what they did before.
