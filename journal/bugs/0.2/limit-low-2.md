# limit-low-2: a release was acknowledged before it freed anything

Found by a tester of the fix of [limit-low-1](limit-low-1.md). It needed no fault.

## How it showed
A hold was made at one site and at once released at another, with 204. The next request got 409 `limit_too_low`, or 429 from the pool or a budget, in 16 of 60 tries.

## Cause
The second site had not yet applied the hold, so it logged a release that freed nothing. The hold's keeper discarded it later, in an entry that no acknowledgement covered.

## Fix
A site that knows of no such hold first makes sure that it has all that was committed before the request came, as it already did for a model call. It then finds the hold, and releases it in the usual way.

## Tests
The simulator's scenario `release-ahead-of-its-hold`.

## Cost
Releasing a hold that is unknown or already closed can take a round trip more. A site that cannot catch up in time answers 503.
