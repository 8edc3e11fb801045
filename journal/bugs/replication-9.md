# replication-9: two contents under one ID are both applied beside a site that is only slow (open)

## How it showed
With syncs of 600 ms at the third site, 450 ms more on its links, or a pause of 1 s, two different edits under one ID both get 200.

## Cause
Only the third site knows which copy it voted for, and may have shown. The view change waits 0.9 s for it, and must then keep both. The shard acknowledges nothing meanwhile.

## Fix
None for edits. Imports and versions' names, where honest clients met this, no longer depend on the rule.

## Tests
`TestBugTwoContentsUnderOneIDBesideASlowSite` still fails.

## Cost
None.

## Tried and failed
Each longer wait broke promise 6, as the simulator judges it: a healthy site must acknowledge something every 2.8 s.

| a member that is heard is waited for | `TestHealthySitesStayFresh` | the reproduction |
| --- | --- | --- |
| without limit | 4 of 1,500 seeds stall | not run |
| for 1.8 s | 1 of 2,000 stalls (seed 116) | the slow links and the pause pass; the slow disk fails in 5 of 5 races |

A real fix must let the shard go on while one ID stays undecided, and votes that cover a prefix of each log cannot do that.
