# Revocations live outside the shards

Status: stands.

**Problem.** In 0.1 the revocations were [a hidden document](api-hidden-documents.md), in the shard of the empty name. A security review showed that any editor
whose scope is a prefix can pick a name in that shard and stall it with tiny edits. Every revocation then got 503. A node also refused every request until it had read that
document, so after a restart the one stalled shard kept all 64 waiting, for 71 s in the review.

`TestClientThatStallsAShardCanBeRevoked` runs that attack on real processes, with security on and the standard links: a document in 1,200,000 pieces, and 720 requests that each delete them all.

| one run each | 0.1 | now |
| --- | --- | --- |
| the revocation | 503 after 3.3 s, and all three nodes still served the attacker | 200, and 401 at all three nodes, in 0.25 s, which is the longest round trip |
| all nodes are killed and started | the attacker's credential worked again | it gets 401; every node had acknowledged an edit in another shard after 1.3 s |

## Options

Only the last was built. The others fail on reading.

- **A shard that no client's name reaches**, as the review suggested. A set of shards is one 64-bit word throughout, and the pool has an account for each. Reserving one of the 64 moves documents.
  Either way a revocation would still wait for view changes, moves and the double faults in which writes stop.
- **Keep the document, and broadcast the revocation before it commits.** That enforces it quickly. But it is not durable while the shard is stalled, and a restart still waits for that shard, or forgets.
- **A set that only grows, kept by every node.** Revocations have no order and are never withdrawn, so they need no agreement. This is `internal/node/policy`, which [now holds walls and shares too](walls.md).

## How it works

The rules for confirming and for starting have since changed: see [security-2](../bugs/0.2/security-2.md) and [security-3](../bugs/0.2/security-3.md).

The node that takes a revocation enforces it, saves it, and offers it to every node that answers. It acknowledges once two sites have it on disk, and waits up to a second for the other nodes.
So a 200 normally means that every reachable node already refuses the credential. Twice a second each node sends the others 32 checksums of its list, and gets back the parts that differ. That repairs every loss, and fills an empty disk.

The hard part is the start, because a node cannot tell an old disk from a good one. Asking any one running node is not enough: A and B acknowledge while C is away, B loses its disk, and B asks C.
So a starting node merges the lists of two sites, which must include one of the two that acknowledged. A site's list is that of one node that has itself finished starting, or those of all its hosts together.
A node's own site counts only through a neighbour. If a replica here has caught up with one partner, the third site was retired or declared gone, and the partner's list is enough.
A node with one stalled replica has 63 others to tell it that.

**Limits.** One node speaks for its site, so a node that is cut off from its own neighbours and from the acknowledging sites can vouch for a list that lacks the newest revocation, until any of those links heals.
`/readyz` still waits for every shard that the node hosts, as the contract says, though the other shards answer meanwhile. The list is never pruned.

## A mistyped revocation

`{"name":"REAX"}` got 200, and `reax` kept working. Credentials are signed offline, so no node has a list to check a name against. Refusing a name that no node has seen would make it impossible
to revoke a stolen credential before its first use, or just after a restart. So a revocation is always recorded, but case no longer matters, a name or ID that cannot exist gets 400, and the answer says
whether any node has `seen` such a credential. The command prints a warning in place of "Revoked" if none has. The price is that `Ann` and `ann` are revoked together.

## DNS rebinding

Under `--insecure`, `Host` was checked only if the `User-Agent` began with `Mozilla/`, and Firefox lets a page set that. The review suggested checking `Host` on every request,
but programs reach such clusters by any name and through proxies. We looked for what a page cannot hide. In Firefox ESR 153, a page at a foreign name tried eight disguises with `fetch`, `XMLHttpRequest` and a worker.
It could change or empty `Accept-Language`, but never remove it, and could not add `Sec-Fetch-Mode`, which Node.js sends beside that header. 0.1 answered all eight with 200; now all get 403.
The rebinding itself was simulated, by passing the requests on with their headers unchanged. This rests on how browsers behave today, and only credentials really keep a page out.

## Metrics

With security on, a stranger's `/metrics` lacks the pool's figures, and comes from a page that is made at most once a second. A rate limit for strangers would have let a flood lock out a scraper that has no credential.
