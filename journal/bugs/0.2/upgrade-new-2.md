# upgrade-new-2: after the upgrade from 0.1, the text at a time was empty

## How it showed
Found by a tester of the operator's tools. For any time before a document's first edit on the new build, the text was "", with 200. `earlier --restore` then emptied the contract.
The same tester then showed it with no upgrade, for a time whose history had expired. That needed only the second part of the fix.

## Cause
Converted edits have no entry and no time ([operator-7](operator-7.md)). With no entry before the time, the answer was the version before all edits.

## Fix
If there was text before the first entry, such a time is 410, since a site cannot tell whether it was before or after the last edit of 0.1. That alone did not cure the case: the node took the refusal for a version that was too old to be in memory, and replayed the empty one. It now passes the refusal on.

## Tests
`TestATimeBeforeTheFirstEntryOfAConvertedDocumentIsNotHeld`, and `TestAfterAnUpgradeSitesAgreeOnConflictsAndHistory` on real processes.

## Cost
The first change after an upgrade is undone by a version or by `revert`, and not by a time.
