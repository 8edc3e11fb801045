# late-forward-1: a node carried out a request after its neighbour had answered 503

Found by a tester of the core.

## How it showed
A node of a group was paused for under 2 s, with forwarded requests in its socket. Its neighbour answered them 503, and their clients went to another site.
There an erasure was refused for a legal hold, and the hold was then lifted. When the node resumed it erased the document, 48 times of 48. An old title, lift, hold or budget came back in the same way.

## Cause
These requests have no ID, and the node that hosts the shard could not know that the one which had passed them on no longer waited. Titles and erasures also lacked [late-attempt-1](late-attempt-1.md)'s check for a client that has hung up.

## Fix
The host first claims the call. The neighbour refuses if it has given up. Otherwise it says how much longer it will wait, and keeps to that even if the host falls silent.
The replica logs nothing after that time, so what it logs rests only on what it knew before the client was told to go elsewhere. Titles and erasures now go this way too.

If the client hangs up after the claim, or the neighbour dies, the host does not hear of it for the rest of those 3.5 s. A tester of the fix erased documents that way, while the host waited to be sure of a hold that was then lifted.
So an erasure that has once found a hold now ends in 409 or 503, whatever comes later. The rest is part of late-attempt-1.

## Tests
`TestAnAttemptThatANeighbourHasGivenUpUndoesNoLaterChange`, `TestAHandlerActsOnlyWhileItsCallerWaits` (removed in c94edf64), the scenario `erasure-outwaits-a-hold`, and two more cases in `TestAnAttemptWhoseClientHasHungUpUndoesNoLaterChange`.
The tester's two scripts now show none: 0 of 96 late requests, and 0 of 41 in doubt.

## Cost
A new kind of message within a site, and one round trip there for each of these requests. If the host dies after its claim, the 503 comes after 3.5 s and not after one.
An erasure takes one more round trip to another site. So it gets 503 at a site whose nearest neighbour is over a second away, where that used to be two.

## Since 0.3
A request now [names a version](../../decisions/settings.md#requests-that-name-no-version) before it is passed on, so the claim is gone.
