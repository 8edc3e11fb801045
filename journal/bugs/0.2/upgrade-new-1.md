# upgrade-new-1: after the upgrade from format 8, the retry of an applied `replace` got 409

## How it showed
An independent check ran the black-box load on f9f5be0, killed every node, and started this build on the same disks. It then restored the old build's full backup with this one.
Each retry of an earlier `replace` in the mode `suggest` or `if_unchanged`, without `to`, got 409 `id_reused`. That tells the client that it was not applied, and to send it under a new ID.

## Cause
Such a request is known by a digest, in which an absent `to` stood as the largest offset. An earlier fix for 0.2 had lowered that offset.

## Fix
An absent `to` has a constant of its own, with the old value.

## Tests
`TestARequestKeepsItsDigestInEveryBuild`, which also passes at f9f5be0.

## Cost
None.

## The rest of that check
Three such runs were made, one in groups and one with large pastes, each with Word documents, suggestions, holds, calls, budgets and walls. In the last, with this fix, no rule was broken after the upgrade.
