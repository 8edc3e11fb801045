# record-1: an edit that ended in 429 was applied when its paused host woke

## How it showed
Found by a tester of the core. The neighbour answered 503, and the retry got 429 from another site. The host then woke, and applied the copy that lay in its socket.

## Cause
Nothing told the host that the neighbour had given that copy up.

## Fix
The law: **a forwarded request is never logged after its sender has reported a failure.** It has a [lease](../../decisions/protocol-in-full.md#passing-requests-on), which the replica checks at each try. That covers edits, reservations, and the hold of a model call, which would have been charged in full.
A tester found that a second hop, during an upgrade, got a lease of its own (`halves-5`). It now ends within the first.

## Tried and failed
At first a host asked the sender only for a while after it had stalled. That missed a copy that the network held back, or that was in the host's hands. Its test also failed twice on crowded cores.
We did not see that again in 88 crowded runs, but they showed two races. The call came up to 80 ms after the waking, while the first wariness lasted for one round trip within the site. And the host logged the request if its question had no answer in 500 ms: those took up to 236 ms. The second is now staged, and fails the old fix every time.

## What no fix can do
An attempt that a client gave up on can lie in the client's own network. When it arrives, it is the same as a third attempt, and after a 429 the contract leaves the ID free for that.
An entry that was logged in time can also be committed later. Both are its "unless another attempt used it".

## Cost
A 503 for a lost call waits until 0.7 s after the host's last ping, unless that host is known to have ended. If the lease was renewed, it waits out the call's 3.5 s. A request that is not logged within the lease takes one more round trip. Release 0.3 grants and heeds none.

## Tests
`TestAnEditThatTheNetworkHeldBackIsDroppedOnceItsSenderHasGivenUp`, the three `TestAHostThatWakesDrops…`, `TestARequestThatOutwaitsItsLeaseIsLoggedOnlyIfThatIsRenewed` and `TestALeaseNeverHoldsForLongerThanItsSenderThinks`. The second hop has only the tester's script.
