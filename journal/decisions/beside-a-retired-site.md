# Stopping a node while a site is retired

Status: stands. `witness-3` is fixed, `witness-2` in part, and `halves-6` is not.

## The problem

While a site is retired, a takeover needs [attesters](protocol-in-full.md#taking-over-beside-a-retired-site): most of the other two sites' nodes, each of which has heard all the others since it started.
With two nodes a site, that makes writes wait in cases where nothing has failed but the retired site:

- `witness-3`: a node of each site is stopped cleanly.
- `witness-2`: a node has restarted while another was down, and then a host stops. `halves-6` is a restarted attester too.

## What we tried in the model

| design | result |
| --- | --- |
| Keep "has heard all the others" in the seal | **It splits a shard in eight steps.** A genuine seal may lie on a machine that its node had left, which the protocol counts as one bad disk and must survive. This is the weakening `TrustSealed`. |
| Hand the shard off as usual, so that the successor needs no attesters | Safe only with four new rules, below. Not built. |
| **The node that stops stays until its neighbour has taken over** | It needs no new rule: the model lets any node claim at any time. Built. |

Writing in the table that a node has left was not modelled. It changes who counts towards a majority, and an old disk could show a departure that has since ended.

The handoff would cost one view change where the takeover costs about 3.5 s, and would end `witness-2` for clean stops. The search found one hole after another:

1. The neighbour must be copying the shard. Otherwise it may be a replaced host that never heard so.
2. The giver must save the table before it tells anybody.
3. The partner must have saved it before the neighbour inherits. Otherwise the giver can return on an old disk, and go on with the partner.
4. Only the process that was copying may inherit.

With all four, no split is reachable with a claim, a handoff and a crash (6.5 million states), or with two handoffs and a crash (1.8 million). [The model](beside-a-retired-site.patch) has two nodes a site.
With three, a replaced host's handoff could outbid the takeover, which only reasoning has covered.

A neighbour that took over used to inherit from an old host that still answered, as one does with a hung disk. Beside a retired site that was a handoff without rules 3 and 4, and [it could lose edits](../bugs/0.4/hung-host.md).

## What was built

A node that is told to stop, and without which too few attesters would be left, names no replica in its pongs and runs on. Its neighbour takes over as after a crash, with this node's word, and gets no handoff state. The node stops once that is done, or after 8 s.
If enough attesters stay, it stops at once as before, since a quick restart then costs less.

A node whose disk is slow does the same, once a minute, so that a sound neighbour gets its shards after another site has been lost and retired.

A node that has restarted still does not count, so `witness-2` remains where the others are then the wrong half.
