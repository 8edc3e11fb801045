# limit-low-1: a site refused a lower limit for a hold that had been released

Found by a tester of the core. It needed no fault.

## How it showed
A hold of 60,000 was released at one site, with 204. The next request, for a limit of 50,000 at another, got 409 `limit_too_low` though nothing was spent or held.

## Cause
The refusal rested on the other shards' last reports at that site, and did not wait for news.

## Fix
Before it gives that 409, the node waits until every shard is fresh and adds them up. If the limit then fits, it tries again.

## Tests
`TestTheLimitCanBeLoweredAtAnySiteOnceAHoldIsReleased`.

## Cost
That 409 takes a round trip more.
