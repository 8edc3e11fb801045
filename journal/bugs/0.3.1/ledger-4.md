# ledger-4 and ledger-5: a host that was replaced beside a retired site formed a view

Found by a tester of the core. Release 0.3 has both.

## How it showed
Site C was retired. In ledger-4 the network parted into a1 with b2, and a2 with b1. Each half took over from the other's host, acknowledged edits and spent the budget.
In ledger-5 a2 took over, and B lost its disks. Then a1, the blank B and the stale C went on without the edits on a2's disk.

## Cause
With a site retired, only the partner and the new host know of a takeover. The old host can then vouch for any other incarnation at the partner's site.
The model had assumed that away ("a pledged zombie counts as a bad disk"), though the cluster makes such zombies by itself. The simulator's faults of groups were too short to retire a site.

## Fix
The law: **no view is formed with a host that has been replaced.** A new incarnation needs [witnesses](../../decisions/protocol-in-full.md#taking-over-beside-a-retired-site) before it joins a replica that is pledged to its site. A neighbour that hears too few makes no claim, so that a heal finds the old hosts in place.

The new model found four holes in our first rules:
- The partner must itself be a witness, or it can serve two takeovers out of order.
- A node must save its own claim before it tells of it.
- A witness must have saved its newest table, not only the one in question.
- A stand-in cannot trust the partner's nodes if they have restarted.

| rejected | why |
| --- | --- |
| Only one of the two sites may fail over | Half of all deaths of a node would need an operator. |
| Fail over if the old host is known to have ended | It may have vouched for another before it ended. |

## Cost
With a site retired and two of the other four nodes gone, a takeover or a start without a seal waits in half the cases, for those nodes or an override. A node that restarts meanwhile does not count until it has heard all the others. Its seal could prove its disk, but that was not built.
`status` names the silent nodes, which at first it did not (`halves-6`). A pong has two new fields.

## What is left
A tester showed three waits that this fix causes, and in which 0.3 goes on. Each needs a retired site and a node that is down, or that was drained and stopped but is still listed. Only the first has a test.
- `witness-1`: the other site reboots on its own disk.
- `witness-2`: a node has restarted, even cleanly, since that node went, and then a host stops. The wait outlasts the retired site's return, and `status` may not name the node that would end it.
- `witness-3`: a node of each site is stopped cleanly.

A node of 0.3 asks for no witnesses. Nodes that know of different nodes may count different majorities.
The model has two nodes a site. It holds for two claims and a crash, one claim and two crashes, and three claims. Three claims with a crash was stopped at 13 GB.

## Tests
`TestOfTwoTakeoversBesideARetiredSiteOnlyOneGoesOn` and `TestACopyThatWasReplacedBesideARetiredSiteFoundsNoViewWithALostDisk` in the simulator, `TestANodeTellsOfItsOwnClaimOnlyOnceThatIsSaved`, and `model/takeovers`.
