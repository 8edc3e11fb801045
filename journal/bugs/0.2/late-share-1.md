# late-share-1: a revoked administrator's changes at a cut-off site took effect when it healed

Found by a tester of the operator's tools.

## How it showed
Within 1.5 s of a site's being cut off, an administrator sent it a share, the lifting of a wall and a colleague's revocation. All got 503, and he was revoked elsewhere. The other sites showed nothing to undo. At the heal all three took effect.

## Cause
A list counts as current for 1.5 s, and on that a node added the record itself, which nothing takes back.

## Fix
The caller's right is checked against a list that is whole up to the request's arrival. Without one, a share or the lifting of a wall is refused, and what shuts someone out is only proposed.

## Still open
The cut can come after that check, and before the record has reached another site: one link's delay. The request was then made by right, before the cut, but still shows only at the heal.
To close that, every change would first be a proposal. Proposals are kept for ever, each with its maker's credential, outside the memory budget, so the bounds on shares and revocations would no longer hold. That was not built.

## Tests
`TestASiteThatHasJustBeenCutOffMakesNoShare` and `TestASiteThatHasJustBeenCutOffOnlyProposesAWall`. `TestBugAShareThatACutOvertakesOutlivesItsMakersRevocation` (removed in c94edf64) is expected to fail.

## Cost
One more round trip for each such change, before even its own node enforces it. At a site that has just been cut off, a revocation or a wall is enforced up to 1.5 s later.

## What the fix brought in
It first waited only 0.7 s for the list. A tester of the fix showed that a site with links of 0.4 s then made no share. It now waits for as long as a list stays current: `TestSlowLinksStillCarrySharesAndWalls`.

## Since 0.3
Only [another site](../../decisions/settings.md#walls-shares-and-revocations) now adds a change, once it has checked the right. `TestNoChangeOfARevokedMakerAppearsOnHealing` takes the place of the test that was expected to fail, which cut the site off when its own list grew. By then the others now have the share.
