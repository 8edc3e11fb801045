# operator-7: after an upgrade from 0.1, converged sites gave different conflicts and histories

Found by an independent check of f9f5be0.

## How it showed
"Pay within 4560 days." had a conflict and four entries of history at one site, and neither at another.

## Cause
Each site's history and conflicts began at its own last checkpoint of 0.1, and the sites had taken those at different points.

## Fix
An edit that is converted from 0.1 is marked so. It is merged as 0.1 merged it: it is in no conflict, and has no entry in the history. So it no longer matters whether a site has it in its log or in its checkpoint.

## Tests
`TestAfterAnUpgradeSitesAgreeOnConflictsAndHistory` (the reproduction, unchanged) and `TestAConvertedEditIsInNoConflict`.

## Cost
A flag on a logged edit, in format 9. The last edits of 0.1, which some sites used to list, are listed nowhere, and an edit that meets one of them is in no conflict with it.
A store that a build of format 8 converted keeps what it has.
