# The retry of a rejected rewrite said `outdated`

A tester saw it twice.

## Cause
A site made sure that it was fresh only before it said `pending`. But an outdated suggestion can still be rejected.

## Fix
It does so unless the verdict is final. A site that is cut off answers 503.

## Cost
An outdated answer may wait for a probe.

## Test
`TestRetryOfARejectedRewriteIsNeverOutdated`.
