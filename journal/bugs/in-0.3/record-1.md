# record-1: an edit that ended in 429 was applied when its paused host woke

## How it showed
Found by a tester of the core. The neighbour answered 503, and the retry got 429 from another site. The host then woke, and applied the copy that lay in its socket.

## Cause
Nothing told the host that the neighbour had given that copy up.

## Fix
A host that finds that it has stalled asks the sender of each edit that then comes whether it still waits, and drops the edit if not.

## What is left
A copy that the network holds back, or that was in the host's hands as it paused, can still be applied after its retry's refusal. So can any attempt that a client gave up. That is the contract's "unless another attempt used it". To rule it out, a 429 would have to use the ID up.

## Cost
One round trip for each forwarded edit just after a stall, or half a second if its sender is of an earlier build.

## Tests
`TestAHostThatWakesDropsAnEditThatItsNeighbourGaveUp`.
`TestBugAnEditThatTheNetworkHeldBackIsAppliedAfterItsRetryWasRefused` shows what is left, for a copy that the network holds back.
