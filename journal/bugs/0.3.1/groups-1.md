# groups-1: a call that the provider never heard of was charged its whole hold

Found by a tester of node groups.

## How it showed
A shard's host was paused for 7 s. A call at its neighbour got 503. The host woke, made the hold, and 50,096 tokens were charged.

## Cause
The gateway cancelled twice, 4 s apart, and then forgot the call. A request can lie in a paused host's socket for any time.

## Fix
A node answers for the debts that bear its name ([clients-9](clients-9.md)). It keeps a bit for each call that it withdrew, and for ten minutes of being up to date it lists the holds, and cancels any of those. It does so once more before a clean stop.

Not chosen: a deadline in the request needs clocks that agree. Repeating each cancellation keeps 8 KB for each call that a cut-off site refuses, and logs an entry each time.

## Cost
A list of the holds each second while calls are being withdrawn, and then ever less often.

## Tests
`TestNoCutOrPauseOfUnderTenMinutesChangesACharge` and `TestANodeThatStopsCancelsALateHoldFirst`. With `TestAHoldWithAnUnknownOutcomeIsCancelledAtOnce`, they replace the test that counted two cancellations.
