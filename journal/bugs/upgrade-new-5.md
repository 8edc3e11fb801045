# upgrade-new-5: after the upgrade from format 8, the retry of an applied `restore` got 409

## How it showed
Found by a tester of the operator's tools, who repeated requests of f9f5be0 after the upgrade.

## Cause
Since [word-new-6](word-new-6.md) a restore is known by its two versions. Format 8 knew it by its patches.

## Fix
Before a restore is refused for its ID, it is also tried with the patches that format 8 would have made. The ID is in use, so those can only be recognised, and never applied.

## Tests
`TestTheRetryOfARestoreOfFormat8IsAcknowledged`.

## Cost
A restore that gets 409 first compares its two texts. As in format 8, a plain edit with the same ID, base and patches passes for it.
