# security-new-8: the holds of a credential with too late an `--after` outlived its revocation

Found by a tester of the fix of [security-new-6](security-new-6.md). It needed no fault.

## How it showed
Such a credential reserved at one site, and its name was at once revoked at another. It got 401 everywhere, but in 6 of 9 tries its hold stayed until it expired.

## Cause
A hold kept only a date for its credential, so the rule that a credential must follow exactly the last revocation was never applied to holders.

## Fix
A hold now says whether its credential claims to follow a revocation. If a node knows only of earlier ones, it waits for a list that is newer than the hold, and releases the hold if that has none either.
Without that wait, a site that had missed a second revocation would release the holds of the name's new credential.

## Tests
`TestAHoldEndsWithACredentialThatFollowsNoRevocationThereWas` and `TestAHolderKeepsWhetherItFollowsARevocation`.

## Cost
The date of such a holder is written with its bits inverted, in the log and in checkpoints.
A hold from an earlier build does not say, so it is judged as before, and counts apart from the same credential's new holds, for the ten minutes that it can last.
