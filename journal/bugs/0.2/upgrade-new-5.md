# upgrade-new-5: after the upgrade from format 8, the retry of an applied `restore` got 409

## How it showed
Found by a tester of the operator's tools, who repeated requests of f9f5be0 after the upgrade.

## Cause
Since [word-new-6](word-new-6.md) a restore is known by its two versions. Format 8 knew it by its patches.

## Fix
Before a restore is refused for its ID, it is also tried with the patches that format 8 would have made. The ID is in use, so those can only be recognised, and never applied.

## A bug in the first fix
A tester of it found that a plain edit of today's format passed for a restore too, which then got 200 and left the structure as it was. Its test demanded that.
The history must now have an edit of format 8 under the ID.

## Tests
`TestOnlyAnEditOfFormat8PassesForARestore`.

## Cost
A restore that gets 409 first reads the edits since its base. If those have expired, a retry gets 409. A plain edit of format 8 with the same ID, base and patches passes for it.
