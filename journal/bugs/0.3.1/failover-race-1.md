# failover-race-1: a host that restarted forgot where its shard had come from

## How it showed
Left open by [the first fix](../0.3/failover-race-1.md). A blank host that could join no view gave its shard back, but only if it had not restarted meanwhile. Otherwise the shard waited for an override, beside a good disk.

## Fix
The old copy now takes the shard back by itself, and the blank disk records that it has never worked: see [groups-5](groups-5.md), which has the cost.

## Test
The cases of `TestANodeThatReturnsKeepsWhatOnlyOneOtherSiteHas` in which the neighbour restarts.
