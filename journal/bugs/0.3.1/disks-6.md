# disks-6: a revoked editor's acceptance changed the text after the confirmation

## How it showed
The documents gave it as a limit (K49), and a tester showed it: up to 5 s later, for a large suggestion on narrow links.

## Cause
The confirmation waited until no node would log anything more for the credential. It did not wait for entries that were logged already, nor for the decisions that they ask for.

## Fix
It now asks every replica to wait until its own entries for lapsed callers are applied or cut. In each shard that may hold undecided requests, it then waits until those that a fresh replica has are decided. The end of a share does the same.

## What was considered
The deciding site could drop such a request. But the log has only the asker's name, and not the credential or its groups, so that needs a new format. It would also leave the entries that are on their way.

## Cost
One more round trip for a wall, a revocation or the end of a share, and two or three if decisions are under way. While a document's requests cannot be decided, the answer is 503, though the change is enforced. Nodes of an earlier build are not waited for.

## Tests
`TestNoDecisionChangesTheTextAfterItsAskerIsShutOut`, `TestOnlyTheEntriesOfALapsedCallerAreWaitedFor`.

## A bug in the fix
A tester found that one very slow site kept the others from confirming. The wait included every host that might be running. It now ends once every replica has answered or been dropped, so such a site costs a 503 only until it is dropped: `TestASlowSiteKeepsNoRevocationFromBeingConfirmed`.
