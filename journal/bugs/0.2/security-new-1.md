# security-new-1: an edit that was waiting was applied after its author's revocation

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
A site was cut off, and logged an edit. Its author was revoked at the other two, and a fresh read there still had the text. The heal then committed the edit.

## Cause
A right was checked only before a request went to its replica. There it could wait for 3 s, and its entry could wait in a cut-off site's log for 10 s.

## Fix
- A change carries its caller, also to a neighbour. The replica asks the list again each time that it tries the request (`service.Guarded`).
- Whatever takes a right away has the replicas drop a silent site at once, and is confirmed only when every shard has done so. The new view has none of the entries that only that site held.

## Tests
`TestEditThatACutOffSiteLoggedIsNotCommittedAfterARevocation` is the reproduction. `TestEditThatWaitsInItsReplicaEndsWithItsRight`, `TestNothingIsLoggedForARequestWhoseRightEndsWhileItWaits`, `TestRevocationIsNotConfirmedUntilASilentSiteIsDropped`.

## Cost
- On the standard links, a revocation that is sent just as a site is cut off took 1.4 to 1.6 s, and one that is sent 2 s later 0.1 to 0.3 s. A wall under load, on links of up to 120 ms, once took 2.1 s. If the site has not been dropped in 3 s it gets 503, and holds all the same.
- That site needs a view change to return, as after any absence of 10 s.
- A secure change costs a few allocations, and its credential's ID, name, scopes and groups in a call to a neighbour. Not measured.
- An entry that is on its way between working sites when the revocation comes is still committed, which can be just after the confirmation.

## Independent check
24 revocations were sent just as another site fell silent, at each site, on the standard links and on links of 120 ms, with no edits but on a crowded machine. All got 200, after 1.4 to 1.7 s.
