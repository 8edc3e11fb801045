# stalls-2: one lost request for chunks stalled a returning site for 18 s

Found by an independent check of f9f5be0.

## How it showed
A returning site's connections were reset once, for 20 ms. The contract was identical 6 to 18 s later.

## Cause
Requests are lost with their connection. The only sign of that was a timer which allowed for the whole window on a slow link, and doubled.

## Fix
The links now tell the replicas two things about each site: when its connection was last replaced, and when a piece of a large message last came (`health.Link`). `transfer.Wait` goes by those.
A request is repeated as soon as its link is replaced, and every 0.7 s if a client waits. A donor ignores such a reminder while a large reply is on its way, since that outlasts a reset. A new attempt is made once nothing has arrived for 1.4 s. The long timer is left for a link that is carrying other things.

The other requests between nodes were read for the same fault. Fetches of entries and requests for manifests are now repeated on a new link too. The rest have fixed timers that do not grow: 0.7 s for IDs, 0.9 s for a view change, 2.5 s for the ledger's backfill, 2 s for the pool's reports, and 0.5 s for revocations and the audit log.

A payload that a stopped replica never wrote also kept its part of the `pushes` share for ever. That is given back now.

## Tests
`TestALostRequestForChunksIsRepeatedInTime` and `TestAResetDuringAReturnCostsLittle` (the reproductions; tag `long`). The second reset the links once 30 MB were on order, which since [stalls-4](stalls-4.md) never happens. It now does so at 10 MB, and fails if that is not reached.
`TestARequestIsRepeatedAsSoonAsItsLinkIsReplaced`, `TestARequestIsRepeatedWhenNothingArrives`, `TestALargeReplyThatIsOnItsWayIsNotSentAgain`, `TestANodeHearsOfANewConnectionAndOfALargeMessageOnItsWay` and `TestAPayloadThatIsNeverWrittenGivesItsMemoryBack`.

## Cost
`ChunkRequest` has a new field, and a donor remembers its last few hundred requests. A donor that takes over 1.4 s to begin any reply may be asked twice, or passed over.

## Independent check
The diff was read for leaks of the window and for requests that are repeated for ever, and none was found. The unit tests of `transfer` fail with their parts of the fix taken out.
The reset at 10 MB has the same workload and limit as that at 30 MB, and can no longer pass by coming after the transfer. No link under 1 MB/s was run.
