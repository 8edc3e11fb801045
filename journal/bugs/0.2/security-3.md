# security-3: a confirmed wall or revocation was forgotten after the loss of one disk

Found by an independent check of f9f5be0.

## How it showed
A retired site, back for a moment, was the second disk of a wall. The first disk was lost, and its node took its partner's list for complete.

## Cause
Any two sites could confirm, and any one node spoke for its site. Neither need meet the nodes that a starting node asks, or those that commit a shard's edits.

## Fix
Confirming, starting and being current now share one rule (`policy/quorum.go`). Each node says, for each other site, which shards it could commit with it: those whose replica has caught up, and has not pledged to do without that site.
A record is confirmed when every shard has such a pair among the nodes that saved it. A list is whole when it has merged such a pair of any one shard. All the hosts of all three sites are enough for either.

This also ends one case of operator-13, in which a starting node of a group took the word of two nodes that were parted from the rest.
Those two could still write the shards that they shared, so the confirmation was the mistake.

## Tests
`TestWallConfirmedBesideARetiredSiteOutlivesADisk`, `TestRevocationIsNotConfirmedBesideAGroupThatWritesWithoutIt`; on virtual time, `policy/quorum_test.go`.

## Cost
A revocation or wall gets 503, though it holds and spreads, while some shard cannot be written and some host does not answer. In groups that includes the seconds in which shards move after two sites have each lost a node.
A node that starts beside only its partner is ready a round trip later.
