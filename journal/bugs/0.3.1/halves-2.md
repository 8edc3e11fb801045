# halves-1, -2, -4 and -7: more disks from restores that were given up

Found by a tester of the fixes of [shift-2](shift-2.md) and [shift-4](shift-4.md).

## How they showed
| | |
| --- | --- |
| halves-1 | shift-2 still showed if the given-up disk booted together with the second restore. Its cutoffs had been merged before that restore listed what was in force. |
| halves-2 | It also showed if a restore was given up by going back to the first disks, since no later restore then overrules its cutoffs. |
| halves-4 | A disk from a restore that was never confirmed closes the cluster, as in 0.3. |
| halves-7 | Since shift-4's fix, an empty node that joined while one other site was restored closed the cluster. |

## Fix
A cutoff voids a wall or a revocation only if no restore lies between them. So none of these lets anybody in.
An empty node counts as its site's loss only if it hosts shards.

## Cost
An old disk can bring back a wall that a revoked administrator had raised before a restore. That only shuts out.

## What is left
In halves-1 and -2, confirmed shares still end, and lifted walls stand again. They can be made again.
The list cannot tell which restore the documents go on from. It would have to ask the shards' timelines, which was not tried.
To have a restored node list what its own disk had would bring back given-up shares, if its copy is older than the others'.
To let a later confirmation cover halves-4's restore would let one that was made under a slow clock open unconfirmed.

## Tests
`TestNoDiskFromARestoreTakesDownAnEarlierWallOrRevocation` and `TestAnEmptyNodeThatJoinsBesideOneRestoredSiteClosesNothing`.
`TestBugADiskFromAGivenUpRestoreEndsShares` and `TestBugADiskFromARestoreThatWasNeverConfirmedClosesTheCluster` are marked as expected to fail.
