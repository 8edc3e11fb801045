# spend-5: the retry of a charged edit got 429

Found by an independent check of f9f5be0.

Also known-34.

## How it showed
A site with a slow clock refused, from yesterday's dry pool, an edit that another had just charged to the new day. And in node groups, a node that had missed the notice of a raised limit refused an edit that the raise had paid for.

## Cause
A dry pool is refused at once, without asking another site. That took it that the day cannot end before this node's own midnight, and that notices come from the nodes whose news it had checked.

## Fix
The day counts as dawning once any two sites' clocks may be past midnight. And a node refuses at once only if it has lately heard from every host of shard 0. Otherwise it first makes sure that it is up to date.

## Tests
`TestTheRetryOfAnAcknowledgedEditGetsNo429AtMidnight` and `TestTheRetryOfAnAcknowledgedEditGetsNo429AfterARaise` (`internal/check/spending`, tag `long`), `TestASlowSiteDoesNotRefuseWhileTheOthersMayBePastMidnight` (`pool`).

## Cost
Some 429s take a round trip: in a day's last moments, and in node groups while a host of shard 0 has not been heard for 650 ms.

## Independent check
The original reproductions pass, and the tests that replace them differ only in names and comments. A reading of the fix found no way past it.
