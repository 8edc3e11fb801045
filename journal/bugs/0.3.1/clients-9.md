# clients-9: a cut of 23 seconds had a finished call charged its whole hold

Found by a tester of the clients.

## How it showed
A site was cut off during a call. The provider reported 50 tokens, and the ledger had 65,086.

## Cause
The pool took 20 to 30 s of silence for a dead node. Two more places lost a true report: a debt could not be renewed after midnight, and a site that had not yet heard of a debt acknowledged its report and dropped it.

## Fix
Law: no cut or pause of under ten minutes changes what a call is charged.

- A debt stays held for ten minutes of silence, the longest that the providers' SDKs wait for a call. Held tokens count against the limit, so that is never passed.
- A call's ID names its node and that node's run. After a start, a node reports its earlier runs' debts in full (`strays.go`), so a crash is still charged within seconds of the restart.
- A debt is renewed past midnight, and a site that lacks a debt makes sure that it is up to date before it answers.

No entry changed, so old and new builds apply the same ones. An old host still refuses a renewal after midnight, and the ten minutes then run from the last one before it.

Not chosen: charging in full and refunding later needs a new kind of entry, and takes rows out of a ledger that has been read. A closed connection does not prove a dead node, since a proxy closes them too.

## Cost
A lost node's calls reach the ledger ten minutes later. An edit that names such a call waits as long, unless its agent releases the reservation. A node with a provider lists the holds about 40 times after each start.

## Left
After a longer silence the whole hold is charged, even if the node then returns with the usage (K43).

## Tests
`TestNoCutOrPauseOfUnderTenMinutesChangesACharge`, `TestACallThatRunsPastMidnightIsChargedItsUsage`, the scenario `usage-ahead-of-its-debt`, and, on real nodes, `TestACallIsChargedSoonAfterItsNodeRestarts`.
