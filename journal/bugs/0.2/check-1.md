# check-1: a site that missed an erasure acknowledges and charges edits that were sent after it

Found by an independent check of the fixes.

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

## Found by an independent check
A site on slow links is always stale by a round trip, so each of its edits waited for most of one, and then needed another. On real nodes, one that was 1.1 s from the others answered 503 to every edit, where it had answered 200 in 2.3 s.
The wait above is now two seconds, on both sides. A site up to 0.9 s away does not wait, nor does one on a busy machine that is stale for a moment. `TestSiteThatIsASecondAwayAcknowledges`.

An erasure takes a second longer, and gets 503 if its commit takes over 2 s, so a site that is a second away applies one but cannot confirm it. By the same sums, a site that is 1.2 to 1.5 s away still answers 503 where it did not, though the edit is applied, and one that is over 2.5 s away logs none.
