# A starved node starved itself further

Status: partly replaced. [The run queue's delay](one-budget.md) now tells that a node is starved, and its heap's room is bounded.

## The problem

On a virtual machine of eight cores, the first round of this check collapsed at c21c6b1, with 133,752 late answers and a node that was "not both ready and backfilled" for 67 s:

    quillmesh verify --seed 358146920 --nodes 3 --secure --mixed-connections --docs 40 --faults usual,drain --rounds 8 --duration 6m --late-ok

## What we found

**The machine was overloaded before the first fault.** In the record, the reads of the first ten seconds took 0.41 s on average, and some over 5 s.
On the same machine twenty minutes later, 45 s of that seed kept every promise, with 13 to 16% idle. So its speed varies; we had not recorded its steal.

**The node had not stalled.** From 75 to 142 s, k2 answered about as many reads as each other node, and about the same share with 200.
Twice in that time, the reads sent to all nine nodes fell to a tenth, and took 7 to 11 s. The check asks for readiness over a new TLS connection and allows 1 s, and for the status 2 s.
The record does not hold those answers, so this is inferred.

**The rebuild did not cause it.** Six nodes used 25.5 s of CPU in 8 s, against 24.1 s for 0.1. With `taskset`, both builds kept every promise on six cores, and both collapsed on four (59,859 and 39,142 late in 45 s).
Decoding protobuf was 2% of a node's time, and the memory limit was never near.

**Two things feed on an overload.** Slow answers make open-loop clients dial, so the machine held about 20,000 connections, and 18% of its time went to TLS handshakes, two thirds of that in the clients.
And the collector took a quarter of the nodes' time, against under a tenth before. `heap` leaves room for a second's worth of allocation. A starved node allocates less in a second, while its waiting requests swell its heap and stacks.
So its `GOGC` fell to 25, each collection cost more, and it had still less time for requests. The batching for busy nodes never began either, because that goes by a rate too.

## What we tried

These are late answers in 40 s of that seed on four cores with `GOMAXPROCS=8`, which is far too few. Each is one run. In brackets are the breaches of "two healthy sites keep acknowledging and are not stale".

| the nodes | a shared machine | separate machines |
| --- | --- | --- |
| as they were | 74,408 (9,979) | 43,672 (355) |
| `GOGC=100` | | 41,714 (27) |
| a busy node's pauses, when timers are late | | 45,095 (3,013) |
| `GOGC=300` | 15,533 (82) | 29,355 (8) |
| both | | 20,903 (24) |
| both, with pauses of 5 ms between writes and 4 ms between syncs | 6,352 (0) | 21,305 (0) |

We kept the last. The collector's room does most of the work; the evidence for the longer pauses is weak.

## The decision

A node is **starved** when its 50 ms timer is over 3 ms late on average, until that is under 1.5 ms, and it has over 50 entries a second. Lateness measures the shortage itself, wherever it comes from.
It then lets its heap grow to four times what is live, within `--memory`, and batches as above. That doubled the nodes' resident memory in these runs, from about 110 to about 220 MB, which is why it is not the rule at all times.

**The seed again, on the machine where it had collapsed:** round 1 had 59 faults, 604,785 edits acknowledged, nothing wrong, and 735 answers over 5 s, with no other lateness. Steal was up to 19%.
That is one run on a machine whose speed varies, so by itself it does not show that the change was the cause.

On five cores of a crowded machine, which other work also used, the final build still had 57,713 late answers (106) in 60 s. The earlier build, on five other cores at the same time, had 81,102 (8,406).

## What remains

On four cores the check still has thousands of late answers. Its clients then take up to half of the machine, and the nodes do not control their dialling.
This moves the point at which a machine is overloaded, and does not remove it. Nothing sheds new connections or requests because CPU is short.

## Shedding does not help, because the requests do not wait in the node

We later counted where the late answers wait, with the same 40 s on four cores of a separate machine. We also tried two cures, neither of which was kept: answering 503 at once while a starved node has over 200 requests open, and taking away the limit on TLS handshakes.

| the nodes | late answers | requests that spent over 4 s in a node | longest wait for a handshake's turn, ms | refused by the new rule |
| --- | --- | --- | --- | --- |
| as they are | 2; 34,995 | 0; 2 | 709; 772 | |
| 503 beyond 200 open requests | 9,310; 15,179 | 0; 1 | 427; 470 | 12,955; 3,673 |
| no limit on handshakes | 26,057; 29,254 | 1; 0 | 3; 3 | |

Each run had about 170,000 requests, and none had a wrong answer. Runs of one build differ more than the builds do, so the first column ranks nothing.
The second decides it: **in a run with 35,000 late answers, two requests were late inside a node**, and no node had more than 500 open.
The rest of the time passes before a handler has the request or after it has answered: in the checker's clients, which share the four cores, in the kernel's queues, or in a node's reading of its connections. We did not tell those apart.
A handler has nothing there to shed, and the first run that shed also refused 550 reads that a cut-off site must serve. The next step would be to run the checker on cores of its own.

## Dialling on waking

A node that woke from a pause of 0.7 s found every link silent, and began a handshake on each. It now gives a connection that has worked another 0.7 s to be heard.
It still dials at once if the connection has ended, or if the link has been down for 8 s. The gain on real nodes was not measured.
