# Late recoveries, traced

Status: stands.

**Problem.** [The check of release 0.1](../measurements/release-check.md) left four kinds of lateness in node groups (its findings 3 to 6), and [our first look](node-recovery.md) had blamed "the crowd" without proof.
We suspected that TLS handshakes starved the nodes, or that 64 shards met and checkpointed at once. Neither was the main cause.

**How we looked.** A throwaway build logged every replica's changes of state, its vectors whenever it was 800 ms stale, and each node's handshakes. Every process, the checker's included,
had a canary that slept as a link's proxy does and said how late it woke. `perf` sampled the whole machine. Each run had a virtual machine of eight cores.
The first three runs, on the check's own seeds, each reproduced its finding.

| finding | cause | change |
| --- | --- | --- |
| 4, stale beside a slow disk | our logic: a shard moved while its replica was needed | placement waits (f83be41) |
| 3, a site back from a pause; one blip of 5 | the load's dials swamped the checker's process, and with it the links, which it carried | the links have their own process (9f1288c) |
| 5, another blip | a shard moved while the other two sites were joined by a slow link | placement waits for that too (bd891c2) |
| 5, a third blip, with no fault at all | a busy shard moved, its last entry missed one site, and the fetch waited for a lane to open | lanes open ahead of a handover (60b2eca); no test, and seen only once |
| 6, slow starts | our own cure: clients were kept waiting for 1.8 s, and `/readyz` then queued behind them | a starting node answers at once (ce71f0e) |
| new: no edit acknowledged for 3 s | every paid edit waited for the pool's last tokens, which were at a site just cut off | only the first in line waits (b4caec3) |
| new: the pool's total was "stale" | one of its shards was moving | the sum waits for it (fa8204d) |

## A move at the wrong moment

Seed 513946270, round 1. Northmoor's disk was slow, so the other two met without it. A second later Kestrel Bay, evening out its nodes after a drain, handed that shard to a neighbour.
A successor must meet both other sites, so Varnholm was alone until the disk recovered. Placement had asked only whether the others were *sound*, which says that a disk is a full copy, not that it is working.
Now a replica leaves only while the other two are live in one roster, caught up, and hear each other within 400 ms (`TestNoHandoverWhileAnotherSiteNeedsTheReplica`).
The price is that nothing moves, not even for a drain, while those two are further apart than that.

**Still open.** A handover is a restart of that replica. If another site's replica dies in the 0.4 s between its last word and its promise, the shard has one working site until it is back.
We saw that once (seed 9105, nine nodes, round 3: a few shards, for 7 s). The cure is a successor that may meet one site alone, on its predecessor's bequest; that changes rule 5, and needs the model first.
Putting off moves until all is quiet would hide it from the checker, and not from a drain. *Since [mended](handover.md), with no change to rule 5.*

## It was not the nodes that starved

In seed 224858599, round 1, nodes measured round trips of 1.1 to 1.46 s on a link of 240 ms, and 531 kB took 1.7 s. In the same kind of episode no node's canary was over 71 ms late. The checker's was up to 900 ms late, and a proxy wakes twice a hop.

Go's HTTP client dials once for each request that finds no idle connection, and finishes the dial even if the request has found another. When a paused site woke, the load dialled 15,000 times in 2 s,
11,000 of them to the two sites that had not been paused: its own lateness made every connection look busy. The proxies queued behind those handshakes, in the same scheduler.
So the links broke the contract's 120 ms, and they now run in a process of their own. The load, and its storm of dials, are unchanged.

Real agents will use such pools too, so we also asked what a node can do for a caller that swamps itself. All of this is against the *old* checker, with nine nodes:
`--seed 11 --nodes 3 --docs 40 --secure --faults empty-disk,kill-all,amnesia`, whose storms take two sites away at once.

| tried, 80 s a run | the checker's worst lateness | runs late |
| --- | --- | --- |
| A starting node answers at once; nothing else | 850, 894 ms | 2 of 2 |
| A stale replica lets only 16 requests wait | 843, 857, 922 ms | 2 of the 2 that finished |
| Each address has a window of 8 handshakes, oldest first | 93 to 552 ms | 0 of 4 |
| That window, newest first, and the 16 requests | 292 to 389 ms | 1 of 5 |
| The window, newest first, and widened by silent clients (a70158b) | 251, 379 ms | 2 of 2 |

| the window's size, and how long a silent client counts; the first storm only | worst lateness, on three machines | runs late |
| --- | --- | --- |
| no window | 526, 671, 931 ms | 3 of 3 |
| 32, 100 ms | 236, 371, 514 ms | 2 of 3 |
| 16, 100 ms | 262, 281, 367 ms | 0 of 3 |
| 8, 250 ms | 88 to 481 ms, in six runs | 0 of 6 |

So the window cut the lateness to about a third, and did not end it: a node can pace its answers, but not the dials, which cost that load a core by themselves.
**We landed it, and took it out again** (7dee581). At Hot, on separate machines, some 50,000 dials from each load machine then got no answer in 5.5 s, against at most 3,500 without it.
(A mistake had also put all addresses in one window.) And newest-first once starved `/readyz`, so that a start of 2.4 s was seen as 3.5. It had been tuned against a fault of the checker, and it hurt real callers.
With the links in their own process, the first storm was clean in six runs of six with the window. Without it two of six had one to three late answers (5.4 s in the run that we read), while the load itself ran 500 ms late.

**Refusing sooner did not help,** though fewer waiting requests should have meant fewer connections. There were as many handshakes. Our guess is that the pools were smaller when the site woke, and grew at the worst time. It never landed.

## Keeping clients waiting made the crowd

A starting node with TLS accepted nobody until it was ready, or for 1.8 s. In a restart of nine nodes, all were ready after 1.4 to 1.8 s, and the checker learned so after 3.5:
every request of those seconds had dialled, 4,500 handshakes came due at once, and the question waited among them. A node that says 503 at once has its connections reused.
That restart was seen ready after 2.6 and 3.5 s with the wait, and after 1.5 to 2.1 s in eight runs without it (2.0 to 3.4 s in eight more, which also refused sooner). `/healthz` answers from the start again, as the contract says it should.

## The last tokens

Seed 471445578, round 3: the pool was 99.9% spent, and the rest lay at a site that was cut off for a second. No site could prove the pool empty, so about 3,000 paid edits waited for tokens that would pay for five or ten,
until the next day opened and paid them all. Now, while less than a hundredth of the pool is left, a request gets its 429 after 1 s if another account has waited longer.
The first in line keeps its full patience, so the whole pool can still be spent.

One more such stall came after that change, with no fault near (seed 9215, six nodes, round 1), and we lost its record. A likely cause, seen in another run: while a lower limit gathers most of what is left, paid edits wait behind it for a second or two.

## Afterwards

`--docs 40 --secure` at Peak, with two or three nodes a site, in rounds of two or three minutes. These are traced builds, on machines that lost at most 3.4% to their host. Nothing was wrong in any run.
The rows do not compare like with like: the later ones have the links in their own process, and also count a stale answer about the pool.

| code | rounds | late |
| --- | --- | --- |
| before | seeds 224858599, 806451923 and 513946270: 7 rounds (one machine lost 8%) | 3 |
| fa8204d | the first rounds of those seeds, with the three that were late: 4 | 0 |
| fa8204d | other seeds, 6 of the rounds with chosen faults: 30 | 1, the third blip |
| 60b2eca | 20, of which 8 had only drains | 2 |

**Still late** on 60b2eca, both in seed 9405 with nine nodes and `--clashes 2`:

- Round 2: a restart of all nine was seen after 3.15 s. All nine logs say ready after 2.2 s; the load was running up to 577 ms late, amid 3,000 handshakes a second.
- Round 4: 67 findings, the first being reads that were stale by 1.1 s, while a whole site came back empty. A donor that was making snapshots of many shards at once answered nothing for half a second. We did not find out why.

We did not repeat the six-minute rounds in which the check saw its slowest starts.

## Not changed

- At Peak, nine nodes took about 3.3 cores and the checker 2.3. No part of a node stood out: a third is system calls, for syncs and packets. The episodes were not short of the nodes' processor, so we left it.
- `peer.cardSaving` looks like a copy of `Progress.Saving`. With the one for the other, the vigil failed 6 of 10,000 seeds, against 2: an update says that the card is saved, but does not bring it.
