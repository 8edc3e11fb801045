# A late write, or a gateway's 404, made nodes destroy their backups

Status: fixed. Found by an independent check, as operator-1, SPECS-1 and SPECS-2.

## How it showed
An index or the horizon landed after a later one, and pieces were deleted by it. After a plain 404 nodes wrote empty indexes over their own. The age stayed under 2 s.

## Cause
Those records were overwritten in place, and any 404 passed for the store's word.

## Fix
Each record has a name of its own. Only the store's own XML says that an object is missing, and no node writes over a run that it thinks lost. It costs a deletion for each segment, and format 14.

## Tests
`TestOldRecordsThatLandLateChangeNothing`, `TestOnlyTheStoresOwn404SaysThatAnObjectIsMissing`, `TestABackupThatSaysItIsCurrentRestores`.
