# shift-2: a disk from a given-up restore voided confirmed walls, revocations and shares

Found by a tester of the operator's tools. The fixes of [upkeep-1](upkeep-1.md) and [disks-7](disks-7.md) caused it.

## How it showed
The wrong backup was restored, and then the right one. One site later started on its disk from the first restore.
At every site, shares and lifts that only the second backup had were void. So were the walls and revocations of an administrator who had been revoked after each restore, which let their targets in.

## Cause
That disk had cutoffs which listed only what the first backup had. Every cutoff counted for ever, though a later restore had given it up.

## Fix
A restore's cutoff lists every record that was in force in its backup. No cutoff from before the last restore voids one of those.
That still depends only on the set of records, so a list that hears the old cutoff first puts the records back in force when it hears the new one.

## Cost
Eight bytes in a restore's cutoff for each wall and revocation. Restores are still ordered by the clocks of the machines that made them.

## Tests
`TestADiskFromAGivenUpRestoreVoidsNothingThatTheLastRestoreHadInForce`, and `TestWhatWasVoidInABackupStaysVoidAfterItsRestore` for the converse.
