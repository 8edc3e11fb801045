# halves-1, -2 and -4: a disk from a drill brought its shares and lifts

Status: fixed.

## How it showed
A backup is restored as a drill, or by mistake, and the cluster then goes back to its own disks, or to another backup. Later one site starts on a disk from the drill.
Its shards were set aside, as they should be. But its list of walls and shares was merged, and [so](../0.3.1/halves-2.md), at every site:

- the drill's shares and lifts came into force. On real processes, a person behind a wall read the contract;
- the cluster's own later shares and lifts were voided by the drill's restore;
- if the drill had never been confirmed, the cluster closed.

## Cause
The list is a set that only grows, and restores were ordered by their dates. The latest need not be the one that goes on, and after a merge nothing says whose records were whose.

## Options
| | |
| --- | --- |
| A node that serves shards gives up any restore that is new to it | [Tried before](../0.3.1/drill-1.md), and it opened a cluster with a wall down: records of 0.3 name no restore. |
| Such a node closes the cluster instead | The drill's shares still come into force, after `reopen`. Nobody serves yet if all three start together. And the drill's own node lets people in until it hears of the closing. |
| Ask the shards which timeline goes on | A restore's record does not know its timelines, and a quiet shard on an old disk enters the new timeline without complaint. Shards also wait for the list, so it cannot wait for them. |
| Records that attest "we never went through that restore" | One attestation is also what a node that slept through a real restore would say. Until a second came, the shares would be in force. |
| **Never merge lists whose restores differ** | Chosen. It needs no dates, and no record's maker. |

## The law
A list's **lineage** is its set of restores, and goes with each answer to a comparison. From another lineage a node takes only what shuts out.
No node lets anyone in while it holds records back, unless its lineage has the best claim. The claims are, from the best: two sites serve together; every host of two sites is on a disk that stayed in use;
one such disk serves; two sites host; one does. Short of the first, all hosts must have answered, as they must before a list is complete anyway.

A list that loses asks for the winner's whole list, and swaps its shares, lifts, cutoffs and restores for those in one step. It keeps what shuts out, since a revocation may be on only one other disk.

If the claims are equal, as with the cluster's disk, the drill's and a blank one, nobody can know. The lists then merge as a new restore, which keeps only what both had in force, and closes the cluster until `reopen`.

## Wrong guesses
- At first a list also counted as kin one that was as it had itself been earlier in its run, to smooth the moment in which a restore's record spreads.
  That is not symmetric. In 1 of 24 seeds one node kept a restore that the others would never take. And a site that still ran on the drill would have taken the returning cluster for its own past.
  Equal sets are simpler, and the claims settle the spreading too.
- A list forgot what it had asked for whenever the first answer of a round came from its own side, and so never adopted. Links of equal delay hid that, but for the race detector's ordering. The tests now draw each node's delay.
- Equal sets alone were too strict for a merge among six nodes. Each makes its own record of it, and a few of some hundred seeds were still weighing those after 4 s. Lists that share an unused restore, and all their used ones, now merge.
- A loser that emptied its list and then fetched the winner's would have been open, and without its lifts, for a round trip.
- News of records carries no lineage. Two nodes of one site, both on the drill's disks, would have passed its shares on as news. So a list that has been through a restore sends none until it is complete.

## What an independent check found
[Its record](../../measurements/check-of-drills.md) has the counts.

**Two old disks lifted a wall at the third site,** which 0.3.1 did not. Two sites on disks from before a real restore had the better claim, so the third took their list, while it still served the cluster's text.
That needed no override. Nor would the right disks have mended it, if they came back one at a time: each would have been outvoted in turn.
The lists cannot tell this from two sites that come back from a drill. So a list that serves, or that is on a disk in use and not yet complete, now gives way to two sites only once they serve together.
A complete one that serves nothing still gives way at once, or it would let the wrong people in as its replicas were refilled.

An override would make those two sites serve together, with the third's text. We weighed having it close the cluster, but a merge at one node only makes a third lineage, which the other two outvote.
So it is refused until the operator has emptied one side's disks. That is the choice that only a person can make.

**Three lineages on six nodes could go on merging for ever,** with no node current. Each node's merge had a random ID, and so began a lineage of its own.
The ID now comes from the two lineages, and of equal rivals all nodes pick the same. Nor does a list that is closed already record a further restore for a rival's sake, which had left up to 13 to confirm.
The price is that the same two disks, merged on two occasions, give one lineage.

## What is left
- A drill's walls, revocations and ended shares still come into force. They only shut out.
- A node of 0.3 merges every list, and passes the result on. So the fix holds once all nodes are upgraded.
- Backups from either side of an earlier restore: [mixed-backups](../../../docs/known-issues/mixed-backups.md).
- Data directories that are copied back without `disk restore` leave no restore, and so have no lineage of their own.

## Tests
`TestADiskFromADrillLiftsNoWallAndPutsNoneBack` has real processes. `policy/lineage_test.go` has 96 seeded drills, on three nodes and on six, with records that name their makers and ones that do not.
The stray disk comes to a cluster at work, starts with it, starts with another restore, or is still running. Each list is looked at every 5 ms from the moment that it is complete.
`policy/lineage_search_test.go` starts the three sites on every mix of the disks and backups that a cluster leaves behind. `-every-order` adds every order, and six nodes.
