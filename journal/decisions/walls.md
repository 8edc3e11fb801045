# Walls and shares

Status: stands.

**Problem.** A credential's scope is fixed when it is signed, so nobody could be let into one document, or kept out of one matter, without a new credential. A firm needs both at once and at every site.
A wall that is lost is as bad as a revocation that is lost.

## Where they are kept

Only the last was built. The others fail on reading.

- **In the document's shard.** A wall covers a prefix, which is in all 64 shards, and documents that do not exist yet. The walled person could also stall the shard, which is why [revocations left it](revocations.md).
- **In the credential.** It would take effect only at the next sign-in, and never for an agent.
- **In the revocations' list**, now `internal/node/policy`. It is acknowledged on two sites' disks, and a starting node honours no credential until it has the lists of two sites. Walls got all that with one more kind of record.

## Changing them with no order

That list only grows, and a wall must be liftable. Letting the later time win would let a slow clock lift a newer wall.

We first planned an observed-remove set: each grant gets a random tag, and a removal names the tags that its site has seen. It has two faults over HTTP. A retry that is delayed past the removal gets a new tag, and so brings a share back.
And "remove Bob" at a site that has not heard of Bob's share succeeds while doing nothing.

So the caller names each rule, a rule never changes, and a lift is final. A delayed copy gets 409, and an unknown ID gets 404. A lift repeats the whole rule, so if two sites took different walls under one ID, lifting one leaves the other standing.
`TestOrderAndClocksDecideNothing` shuffles such changes, with random times. The price is that altering a wall is two steps: raise the new one, then lift the old.

Reusing the list showed a fault in it. Offers were keyed by the record's hash, which had always been unique because a revocation has its time in it. A retried wall offers the same record twice, and the second offer would have displaced the first.

## What is about every document

The ledger, usage, backups, the audit log and profiles could each be filtered by the caller's walls. That needs every present and future handler to remember it, and a filtered backup looks whole and is not.
Instead the router refuses all such routes to anyone behind any wall. That one condition also stops a walled administrator from lifting the wall, or copying the disk. The price is that a partner behind one wall loses the firm-wide spending page.

A watch used to check its credential and then wait for events, so one batch written after a wall would still have been sent. It now checks after the wait.

## Costs

| measured once, on a busy machine | |
| --- | --- |
| the check of walls, for someone in 20 groups and behind 5 of 1,000 walls (`BenchmarkWalledOff`) | 1.2 µs a request; with no walls, one read lock |
| 20,000 shares | 15 MB of heap at each node; 3.9 MB to fill an empty disk; 7 ms for each list of documents |

Editors can make shares, and the list is never pruned, so they are capped at 2,000 a name and 20,000 in all. Administrators are not. A firm that reaches the cap needs shares to move into the shards, or lifted ones to be forgotten, which needs agreement.

## Why a confirmed wall holds everywhere

A node takes no text from another until it has that node's list, so it has a wall before anything that was written after it. It accepts a change only if it has compared its list with other sites in the last 1.5 s.
So the confirmation waits until a node that has just been cut off can accept no more, and its site has been dropped. It also waits for what that person had under way elsewhere.
It records which shares, walls and revocations that person had made, and any other of theirs is void. No void one was ever confirmed. A request is checked when it begins, after its body, and before each piece of its answer.
