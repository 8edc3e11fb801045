# disks-7: a revoked administrator's share took effect at the heal

## How it showed
The documents gave it as a limit (K47), and a tester showed it. The share got 503 as the sites parted. Two sites met and revoked its maker, and listed no share. When the third returned, the friend could read.

## Cause
A witness adds a record on its own word. If it is cut off just then, nothing judges the record again when it spreads.

## Fix
Each share, wall, lift and revocation now names its maker. A wall or a revocation is confirmed only with a *cutoff*: a second record, which lists what those whom it shuts out had made by then. All else of theirs is void.
That depends only on the set of records, so every node agrees, and a node that had applied a void record takes it back.

No confirmed record is void. Each receipt carries the stamp of its sender's list, and a node confirms a record only once it has all that those lists had. Two quorums share a node. So either the cutoff lists the change, or the change gets 503.

## What was considered
- A second phase, in which a record takes effect only once it is durable. The last step can always be left at one site, so that only moves the bug.
- The asking node notes its doubt, and withdraws the record later. That node may be down while its neighbour confirms.
- To refuse the revocation while a site is away. Nobody could then be shut out in an outage.

## Cost
One more round trip for a wall or a revocation, which it shares with [disks-6](disks-6.md), and one more record. An earlier build passes both new fields on, and enforces a void record until it is upgraded. Records that it made are never void.

## Tests
`TestAChangeIsConfirmedOrVoidOnceItsMakerIsShutOut` (300 seeds), `TestALiftedWallVoidsNothingThatComesAfter`, and on real nodes `TestAShareThatOnlyItsWitnessHasIsVoidOnceItsMakerIsRevoked`.

## A bug in the fix
A tester found that a void wall or revocation still gave its target 503 for every share. A void record now bars nobody, which the seeded test checks.

**Afterwards.** `TestAFloodOfLargeWallsHoldsUpNoBystander` failed in one of three full runs, with a gap of 624 ms for 500. The cutoffs decoded each wall three or four more times under the lock, and now do so once. That is not the whole cause. In three runs each on three cores, the gap was 244 to 389 ms on 0.3, 806 to 1,025 before this, and 501 to 720 after it.

It then failed CI, at 753 ms. A profile showed the rest. A node takes a wall in on the goroutine of a link, so edits wait behind all the walls that are under way.
The cutoffs indexed each of a wall's thousand names a second time, and a witness decoded every repeat of a request, which slowness brings more of.
A wall is now indexed only under those who have made a record, and a repeat is known by its digest: 336 to 484 ms, against 360 to 509 on 0.3 in the same three alternate runs.
A quarter as many bytes of walls may now be under way at a node, which leaves room for some 400 small ones by one name: 139 to 185 ms. The test is unchanged.
