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

## What is left
- A drill's walls, revocations and ended shares still come into force. They only shut out.
- A node of 0.3 merges every list, and passes the result on. So the fix holds once all nodes are upgraded.
- By reading: if two sites go back to disks from before a real restore, their lineage wins. Their shards then wait, and the right disks put the list right again.
  An override at that point goes on with the old disks' shares. An override gives up what only the missing disks knew, and asks for no confirmation.
- Data directories that are copied back without `disk restore` leave no restore, and so have no lineage of their own.

## Tests
`TestADiskFromADrillLiftsNoWallAndPutsNoneBack` has real processes. `policy/lineage_test.go` has 96 seeded drills, on three nodes and on six, with records that name their makers and ones that do not.
The stray disk comes to a cluster at work, starts with it, starts with another restore, or is still running. Each list is looked at every 5 ms from the moment that it is complete.
