# core-1: the retry of a charged change of structure got 404 after an erasure

## How it showed
Found by a tester of the core. A paid move or change of formatting was applied, its document was erased, and its retry got 404, which says that nothing was charged.

## Cause
A handler that plans its edit could refuse before the replica had seen the ID. Five handlers looked the ID up afterwards, each for its own list of errors.

## Fix
Every planned edit goes through `docs.Write`, which looks the ID up after any 4xx of its plan. The refusal stands only once the replica is fresh, since another site may have been able to make the plan.
A counter-proposal's `old` now also matches any form of a quote or a space, as a `replace` does.

## Cost
Such a refusal takes a round trip to another site, and is a 503 at a site that is cut off. A faulty request under an ID that is in use gets 409. No change of format.

## Tests
`TestEveryWriteKeepsItsIDFromColleaguesAndKnowsItsRetry`, which takes its cases from the table of routes.
