# late-revocation-1: a revocation that had been given up ended the name's new credential

Found by a tester of the operator's tools.

## How it showed
A client sent a revocation of a name to a paused node, hung up, and revoked the name at another site. The name got a new credential. When the first node resumed, that was revoked too, in 8 of 9 tries.

## Cause
A revocation is dated when it is handled. A node that could not check the caller's right proposed it, even if the reason was that the caller had gone.

## Fix
The revocation of a name is not proposed once its caller has hung up. The same run then showed it in none of 9 tries. On crowded cores, a tester of the fix saw it in 2 of 21.

## Tests
`TestARevocationOfANameIsNotProposedOnceItsCallerHasGone`.

## Cost
A site that has just been cut off does not enforce a name's revocation whose client hung up within the first 1.5 s.

## Still open
A request that is handled before its hang-up is noticed cannot be told from a new one, as in [late-attempt-1](late-attempt-1.md#still-open). It errs on the side of shutting out.

## Since 0.3
Our clients now [name the version](../../decisions/settings.md#walls-shares-and-revocations) of the name's revocations. `TestALateRevocationOfANameEndsNothingThatFollowedALaterOne`.
