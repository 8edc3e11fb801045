# late-steps: a batch's suggestions and a Word import could wait for over five seconds

Found by the author of the fix of [stalls-new-3](stalls-new-3.md), in a reading of every queue and of each handler that gives the node no deadline. It was not seen on real nodes.

## Cause
Each wait for a replica ends after 3.3 s, and a handler that takes several gives them one deadline. Two did not.
A suggestion waits for its base and then for its commit: sent alone it had 4 s for both, but in a batch no limit. An import could queue and be read for 4.5 s, and then wait for its commit.

## Fix
A batch's suggestions share the usual 4 s. An import has 4.8 s in all.

## Test
`TestRequestsOfSeveralStepsShareOneDeadline` has both now.

## Cost
What would have succeeded late gets 503, with an unknown outcome. The repeat of such an import may find that the document exists.
