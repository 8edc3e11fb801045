# K29: with one site away, overload stopped the other two

**Fixed for edits, and partly for Day.** Known from the project's own documents and journal.

## How it showed
With one site away, [two thirds of Day's edits went unacknowledged](../../measurements/timed-returns.md#not-run).

## Causes
For edits it was that of [K27](K27.md), which has the figures with a site away.
Day has another. Its searches took 44% of a node's one core, and the loop got 9%, since the runtime gives it one slice for each pass through all waiting requests. The links waited there too, and went down.

## Fix
K27's admission. Also, a search or an outline passes a turnstile: two for each core may be in it, and each stays until all else that waits for a core has had one. After 2 s it gets 503.
So a node begins only about as many tasks as it can finish. That had been tried beside the first admission, and did not help then.

## Figures
Day at 2,000 edits/s on three nodes of one core, which carry about 1,000, in one run each. With admission alone nothing was acknowledged from the tenth second.
With the turnstile one site went on at about 270 a second, which is 80% of its part, for 25 s.

## What is left
After that it fell to a third of it, and views changed. Day never drops a task, and repeats each refused request for 45 s, so what it offers grows without end. Reads and reservations pass no gate.
In one run of Day on eight cores, two sites carried all 2,000 edits/s for 45 s, with none refused or retried. The third returned in 7 s.
Three nodes and the load then filled the cores, and the rate fell to a quarter in the last 10 s. Every check passed.

## Cost
Searches are slower while no core is free.

## Tests
`TestTwoOverloadedSitesAcknowledgeAboutWhatTheyCanWhileTheThirdIsAway`, `TestOverloadedNodesGoOnAcknowledgingAndSpareATypist` and `TestACrowdAtATurnstileLeavesOtherWorkItsTurns`.
