# Backups refused, or gave up, after ordinary events

Status: fixed. Found by an independent check, as operator-10, 11 and 12, SPECS-4 and SPECS-12.

## How it showed
A node that returned after a stand-in passed for a twin. `backups document` needed runs of all three sites. A restore to just before `finish-upgrade` had the new format. One broken answer ended a restore. Accounts with different numbers could not share a folder.

## Cause
A run went on though a later one had seen it. The sites' names, and the time of a format's change, were not recorded. Reads were not repeated. Files had fixed modes.

## Fix
The node begins a new run. Runs record both. Reads are repeated for a minute, once the store has answered at all. Files and folders get the store's own mode.

## Tests
`TestANodeThatReturnsAfterAStandInIsNoTwin`, `TestARunNamesTheSitesThatShipNothing`, `TestRelease04FindsItsRecordsUntilTheUpgradeIsFinished`, `TestAReadOutlastsABrokenAnswerAndABusyStore`, `TestWhatIsPutInAFolderIsAsOpenAsTheFolder`.
