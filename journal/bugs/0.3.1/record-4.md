# record-4: an expired hold of a silent site went on causing 429

## How it showed
Found by a tester of the core: for 7.8 s after its expiry, with nothing spent.

## Cause
Only its keeper discards a hold. A request that is over its budget is refused and does not wait, so nothing hurried the view change that drops the keeper.

## Fix
An expired hold now counts among the things for which a shard drops an absent site after 1.2 s.

## Cost
Such a site is dropped sooner.

## Tests
`TestASilentSitesExpiredHoldIsFreedSoon`.
