# groups-5: a node that returned erased the second copy of acknowledged edits

## How it showed
A tester narrowed the lines, pasted 3 MB at a2, killed a2, and started it once a1 had taken over. It erased its copy while only b had the paste. Site b then lost its disk, and the edits were on none.

## Cause
The node asked whether b and c were `Sound`. That means serving, with no gaps from a snapshot, and it stays true while a replica lacks any number of committed entries.
And a copy that was kept was used again only if its neighbour remembered where the shard had come from, and b was back, blank.

## Fix
The law: **a copy is erased, or stops counting, only once all that it has acknowledged, payloads included, is proven to be on disks of two sites.**

A stopped copy voted in no view after the last that its disk installed. Every later view starts with all that was committed before it, and nobody installs one without its start and the payloads of that.
So a sound replica whose disk has installed a later view is a proof (`view.State.Supersedes`). Both facts were already in every answer to a probe, so an earlier build's answers prove it too.

| place | before | now |
| --- | --- | --- |
| a node takes a shard back, or takes it over | erased if both other sites were sound, or one beside a retired site | erased on two sites' proof. Otherwise a planned move waits, and a failover runs on the copy |
| a copy that nobody wants | erased if the neighbour was sound, or after three minutes if the other sites were | the same, and two sites' proof |
| stores that a salvage or a restore left | deleted if both other sites were sound | and both are in views that the old store took no part in |
| a running replica with a damaged row | stopped if both other sites were sound | and both have synced all that it had committed when the damage was found |
| the new host cannot join a view | it gave the shard back in one case, and the old copy took it in another | any copy that has installed a later view than the host's disk takes it back |
| a handoff | see [groups-4](groups-4.md) | |

A shard that is too damaged to run is still erased once every other member is whole. It is the one bad disk, and no entry can be had from it.

An old copy cannot know by itself whether a blank host has worked and lost its disk since. So a disk that is begun for a takeover says so in its hard state (`StandsIn`), until it installs a view.
Without that word the copy takes the shard back marked as old. Beside a second bad disk it then waits for an override, which keeps all that the copy has.

Comparing vectors of entries was the other choice. A copy's log may end in entries that were never sent, which nobody else will ever hold, and after a view change the same places hold other entries.

## Why the checks missed it
- The simulator's node groups had no large edits, and every message took the same time. So a site that answered probes was never more than a round trip behind, and `Sound` was as good as a proof.
- Their only lost disk came at rest, never soon after a move.
- The oracle looked for lost edits, and not for the loss of the second copy, which shows only if a further fault follows in time.
- The runs of three nodes have large edits, but move shards by a rule of their own, without the reconciler. The model has one disk a site.

Now the simulator reads all the disks before each erasure (`checkErasure`), and has narrow lines, on which only large messages are slow.

## Cost
An old copy stays for as long as fewer than two sites have caught up. Erased documents are taken out of it meanwhile, as before. One new field in the hard state; an earlier build drops it, which can only cause a wait.

## Tests
`TestANodeThatReturnsKeepsWhatOnlyOneOtherSiteHas` and `TestACopyThatMayBeOldIsUsedButWaitsForAnOverride` failed before. `TestNodeGroupsOnNarrowLinesEraseNoCopyThatIsNeeded` holds random faults to the law; its few default seeds passed before too.
