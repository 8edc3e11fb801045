# An independent check of settling

It tried [moves in rounds, stretched limits and the one standing](../decisions/settling.md), on five crowded cores.

## Found, and fixed

| | how |
| --- | --- |
| A site whose links had come and gone took up to 19 s to notice a death, and over 3 s to rejoin | an existing test of the simulator, in 8 of 25 seeds |
| With a disk hung and another site lost, up to 11 shards went to blank replicas. They then waited for that site, though the disk was mended | real processes, in 3 of 5 runs. Since the fix none has, in 7 runs. In 6 every shard moved within 7 s, and in one some waited for the disk |
| Late nodes never took over from a neighbour that faltered, even once their site was retired for it | the logs of the run below, and then the simulator |

## Moves under a steady load

Firm at 1,500 edits/s, on three nodes a site. A shard's load was counted in units of 30 entries a second, and not 500, so that the nodes placed by load. Each figure is one run, and every check passed.

| | shards moved, before | after | p99 above the floor, before | after |
| --- | --- | --- | --- | --- |
| 150 s, nodes alike | 3 | 3 | 124 ms | 379 ms, beside other work on those cores |
| 170 s; every 30 s each node is drawn to lose none, 40% or 60% of its time, in pauses of up to 0.05 to 0.7 s | 149 | 45 | 657 ms | 767 ms |

So moves are a third as many, but this load is too small to show that they matter. One node that faltered was retired for 3 s, where the older build retired none.

## The rules on disks

The old and new rules judged a million random sets of states. They differed only where an incarnation that has installed a view had been counted as a lost disk, which is the one intended change.
That successor is now judged as it would be had it not moved.

Seed 492 of `TestCapsUnderFaults` is [`set-aside-1`](../bugs/0.4/given-up-disks.md#4-abandoned-with-no-override). All three sites crashed, and one was replaced while its process ran on. That process held one entry of its own that had never left it.

## Also passed

- The simulator's kinds of runs with node groups, on their usual seeds, and most on new ones. 200 new seeds of plain faults, and a share of that for old disks, seals, returns and overrides. 40 new seeds for each of five tests of handoffs beside a lost site.
- All seven tests of `check/upgrade`, and 24 tests of handoffs, takeovers and stops on real processes.
- After the last fix, the independent rig on six nodes: 19 kills, stops, pauses, reboots, cuts, hung disks and a wipe, beside about 15,000 edits. No answer broke a promise.
- Six nodes that were all stopped again and again for 70 s, as in [the decision](../decisions/settling.md): after the fixes, 6 views were entered, and nothing was retired or moved.

[The table of waits](waits-again.md) was run on the same build.
