# history-new-3: sites differ at the edge of expired history, or beside a hole

This is open.

## How it showed
Two sites have one version. One has let its old history expire, and lists 100 changes. The other has not yet, and lists 300.

## Cause
Each site deletes its own segments, when it next looks and its saved text has made them needless. The segments are in the order in which that site applied the edits.
An edit is never put before an expired one or across a hole, so the order can differ there too. No test shows that part.

## Fix
None was tried. The sites would have to agree in the log on the version at which history begins.

## Tests
`TestBugSitesDifferWhereHistoryHasJustExpired`.
