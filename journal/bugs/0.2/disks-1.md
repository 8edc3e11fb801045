# disks-1: a crash during a salvage left an empty store

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
By reading. A salvage renamed the damaged store away, and then renamed the new one into its place. After a crash between the two the node made an empty store, and so lost every shard, and not only the damaged ones.
`disk restore` had the like: it put the store in its place, and only then marked it as restored. After a crash or an error between the two, the command refused to run again, and the store could wait for an override.

## Cause
Two steps, with nothing to finish the second.

## Fix
The new store gets a name that says that it is whole before the old one is touched, and a start that finds no store takes that one (`store/salvage.go`). A restore marks the store before its one rename.
Setting a store aside, converting one from 0.1 and stamping one of format 8 each end in a single rename already.

## Tests
`TestACrashDuringASalvageLeavesTheOldStoreOrTheNew` kills the process, and cuts the power, before each write of a salvage. `TestARestoredStoreIsNotInItsPlaceUntilItIsAmended`.

## Cost
None.
