# known-26: one credential could fill what all share

Found by an independent check of f9f5be0.

## How it showed
A large read waited behind all 256 of another name's. One name's 1,000 cursors kept everyone else's out of a document.

## Cause
Both were first come, first served.

## Fix
Large reads wait in a fair queue, as redlines do. A name has 250 of a document's cursors, and a watcher gets all that have moved in one write.
Connections were [bounded before](security-6.md). Nobody waits over 3 s for a turn at a large catch-up.

## Tests
`TestALargeReadDoesNotWaitBehindAllOfAnotherNames`, `TestOneNameCannotCrowdOutOthersCursors`, and the attack `cursors`.

## Cost
The message that spreads a cursor has a fourth line.
On a crowded machine a bystander's gaps still pass 500 ms. A document that two interruptions make seem heavy was not looked at.

## Independent check
Both tests fail without their fixes. Under one credential, or none, 400 searches, 150 watches and 550 reads of ranges at once got no refusal. Of 150 whole reads at once under one credential, up to 63 got 503.
