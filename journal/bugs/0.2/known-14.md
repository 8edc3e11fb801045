# known-14: a healthy site went stale beside an ID conflict and a slow site

Found by an independent check of f9f5be0.

## How it showed
In the simulator's seed 77000527 a healthy site was stale by 1.159 s.

## Cause
A view change for an ID conflict waited 0.9 s for a slow member, which alone knew which copy it might have shown.

## Fix
It no longer needs that member, and does not wait: see [replication-9](replication-9.md).

## Tests
`TestHealthySitesStayFreshBesideIDConflicts` plays the reproduction's two seeds through the usual liveness check, whose limits are stricter (950 ms and 2.8 s).
Any change of timing sends a seed elsewhere, so the cause has tests of its own: `TestAConflictDoesNotWaitForASlowMember`, and the scenario `conflict-beside-a-slow-site`.

## Cost
That of replication-9.
