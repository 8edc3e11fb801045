# A full store expired its backups, and a shorter `keep` expired nothing

Status: fixed. Found by an independent check, as operator-7 and operator-6.

## How it showed
After 100 s with a full folder no earlier time could be restored. After `keep` was lowered, erased words stayed for about the old one.

## Cause
The horizon went by each run's last date, though the run might restore nothing. Its pace could not tell a shorter `keep` from a clock that leapt.

## Fix
It counts back from the latest time that can be restored, and records the `keep` that it was counted with. A folder takes it into its spare room. It cost nothing.

## Tests
`TestRunsThatRestoreNothingExpireNothing`, `TestAShorterKeepCountsAtOnce`, `TestAFolderLeavesRoomOnItsDisk`.
