# known-13: a slow neighbour lifted the bound on holds

Found by an independent check of f9f5be0.

## How it showed
With one node of a group paused for 2.2 s, its site granted 40 holds of 20. On a busy machine `TestABurstDoesNotPassTheBoundOnHolds` failed now and then.

## Cause
A neighbour that did not answer, and a shard that was being taken over, counted as holding nothing.

## Fix
A new hold needs a count from a serving replica of every shard. It waits 1.8 s for that, and then gets 503. A retry of a hold that exists still succeeds.

## Tests
`TestASlowNeighbourDoesNotLiftTheBoundOnHolds` (`internal/node`).

## Cost
With security on, new reservations and model calls get 503 at a site from the loss of one of its nodes until its shards are taken over. Edits, and the other sites, go on.
So they do at a site where any one shard has not yet served since its node started, whichever document they are for.

## Independent check
By reading only. The refusal is needed, since a shard that cannot be counted may hold the whole bound. A replica that has served once counts until it stops, so the loss of another site or of a link causes no 503, and after any one fault two sites still grant holds.

## Found by an independent check
The refusal was not needed, and could last: if a second site had failed too, the lost node's shards were not taken over, and its site granted no hold for any document.
The other sites now count the shards of a node that is down ([spend-13](spend-13.md)). `TestASiteThatHasLostANodeStillGrantsHolds` (`internal/node`) fails without that.
What is left of the cost above is the wait, of up to 1.8 s, for a neighbour that has just fallen silent.
