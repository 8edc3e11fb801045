# Mixed copies opened a restricted matter

Status: fixed. Found by an independent check, as mixed-backups.

## How it showed
One site was restored from a copy taken after an earlier restore, and two from before. An outsider then read a secret that had been written under a restriction.

## Cause
The newest text won, but the list of the other two sites did, and the third's matters and filings were dropped.

## Fix
While the whole cluster is being restored, they stay as void settings, which only restrict. `reopen` counts them. An administrator must set those matters again.

## Tests
`TestMixedBackupsKeepEveryCopysRestrictions`.
