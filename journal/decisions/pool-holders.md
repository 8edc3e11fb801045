# The pool: who holds it

Status: stands.

## The problem

An independent review of 834a5a7, with security on, found that one agent could reserve all 15,000,000 tokens for ten minutes. Nothing named it, an administrator got 403 on releasing the hold, and revoking the agent freed nothing.
The same agent could open 170,000 holds of one token, and every one of them was scanned every 100 ms on the shard's goroutine. A fault test also found reservations that answered 200 with `"tokens": 0`.
The tests in `internal/node/holds_test.go` show each of these on real processes, and all six fail at 834a5a7.

## A hold records its holder

The entry that makes a hold now has the credential's name, ID and time of issue: what a revocation by ID or by name is compared with. That raised the format to 3.
Putting them in the hold's key would have kept the format, but a retry with a renewed credential would then have held twice, and every settling edit would have carried them.

## The bound

A credential's holds are spread over 64 shards at three sites, and no account waits for another. These options were weighed by argument; only the last was built.

| option | why not |
| --- | --- |
| A bound in each shard | Exact and simple, but 64 times too loose for a client that picks its documents. Divided by 64, it is too tight for agents that all work on one contract. |
| A third of the bound for each site | Exact. But most clients use one site, and would get a third of what their credential says. |
| Ask another site before each grant | Exact, for a second round trip between sites on every reservation. |
| Each holder's totals in the accounts' reports | Reports grow with the number of agents, go to every node, and are always late, so a burst at one site passes too. |
| Take back the excess afterwards | A hold that was granted is a guarantee. |
| **Exact at each site, which counts the others' holds as it applies them** | Chosen. |

Each node keeps a tally of what every holder has in the shards that it hosts. A reservation first adds a claim to that tally, and then asks the site's other nodes for theirs, so of two that race, at least one sees the other.
A site of one node sends no message. Only the replica can tell a retry from a new hold, so a request that is over the bound still goes there, marked as one that may only repeat.

**The price.** A client that asks all three sites within one link delay can get up to three times its bound: 200 requests at once, with a bound of 20, got 45 in one run.
The default share is 25% so that even this leaves a quarter of the pool. In a node group, each reservation costs one small call to every other node of its site.

The default of 1,000 holds is thirteen times what an agent of the Day load has open. With default credentials, two nodes a site and the standard links, 400 agents opened 75 holds each in 15.5 s, and none was refused.

The answer is 403 `hold_limit`. A 429 means that the pool is short. A 503, as for the request rate, would make our clients try the other sites, which is just how to get past the bound.

## Revocation

Releasing the holds in the request that revokes would miss a reservation in flight, a site that is away, and a crash half-way. So each node compares the holders in its tally with the revocations four times a second, and sends ordinary releases.
Those already fetch a hold from its keeper, or drop a keeper that is lost. On the standard links, 1,000 holds among 30,000 others were free at all six nodes 1.2 s after the revocation was sent (one run).

## Nothing held

There were two causes. A reservation whose ID had been settled or released was answered as a success; it is now 409 `id_reused`. And a hold could lapse at midnight between its entry and its answer; the request now starts again, on the new day.
Reading the code showed a third: a repeat could be told of a hold that had expired and was not yet discarded. It now waits for the discard, and holds anew. The simulator now fails any reservation that succeeds without a hold.

## No scan

Holds are kept in B-trees (`google/btree`), one by ID and one by keeper and expiry, so a turn looks only at what is due, and the 100 ms timer is gone. A heap would have done that much.
The trees were chosen because they are copied on write: a list and a checkpoint each take a copy without visiting the holds, and read it on another goroutine.
We first left the checkpoint as it was. Encoding took 18 ms for 15,000 holds and 170 ms for 170,000, so it moved into the checkpoint's job.

A bystander's edit in the same shard, in ms, with no delay on the links. Each figure is of 1,000 edits, in one run on a busy machine:

    go test ./internal/node -run '^$' -bench EditBesideHolds -benchtime 1000x

| open holds | 834a5a7: median | p99 | e9a8a17: median | p99 |
| --- | --- | --- | --- | --- |
| 0 | 3.0 | 8.9 | 3.1 | 9.6 |
| 30,000 | 3.3 | 42.9 | 2.8 | 10.0 |
| 170,000 | not finished in 7 minutes | | 3.1 | 8.8 |

Within its day, a hold ends in one place: `Op.ending` makes the op, for a charge, a release or a discard, and `holds.close` applies it. `holds.lapse` is the end of the day.
