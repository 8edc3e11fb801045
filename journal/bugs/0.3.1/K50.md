# K50: a node that has heard no other site was said to take repairs from a revoked credential

## How it showed
By a reading of the documents. It could not be shown on real nodes.

## What holds
A node that hears no other site answers `retire` and `override` with 503. One that hears a single site takes them only from a credential that is newer than that site's start, so that site would have passed its revocation on. The page on security now says so.

Such a node does still show its status, which names no document. Like a stale read, that cannot be refused without shutting out the operator who has to mend the cluster. An independent check agreed about the repairs, and counts the status as a limit by design.

## Tests
`TestANodeThatMissedARevocationTakesNoRepairFromItsHolder`.
