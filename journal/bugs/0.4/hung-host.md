# A neighbour inherited from a hung host, beside a retired site

Fixed. It lost acknowledged edits in the simulator, in every seed of the scenario. Release 0.3 has it too.

## How it showed
A model of handoffs [suggested it](../../decisions/beside-a-retired-site.md). With inheriting added, `model/takeovers` splits a shard in 12 steps. On the real code, with C retired:

1. The disk of a2 hangs. Its neighbour a1 claims the shard, just as A is cut from B. a2 still answers, so a1 inherits its incarnation.
2. a2 reboots. The claim never reached its disk, and B never heard it. a1 is out of reach, so a2 goes on with B, on the word of all B's nodes.
3. B's host loses its disk, and a2 is cut off as a1 comes back. a1 has "kept running", and has the higher claim. The two form a view without a2's edits.

## Cause
Attesters work because no node attests two rivals, and so every takeover must have them. A successor is the same incarnation, and asked for none.

## Fix
A pledged incarnation is not inherited. The learner takes its entries and votes, and is a new incarnation like any other. The rule is in `view.Handoff`, and not where shards are claimed, so it holds whichever way a shard has come.
No ordinary handoff is affected, since none is made while a site is retired.

It costs this: a hung node saves no table, so it cannot attest. If the nodes that are left are too few without it, its shards now wait, as they would if it had died.

## Wrong guess
The model's own history does not play. It has B's neighbour take over on a1's word, but a successor is not sound until it has installed a view, so nobody claims on that. A lost disk at B needs no claim.
