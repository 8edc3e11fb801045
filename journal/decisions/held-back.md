# Speed work that is held back

Status: superseded. [Admission](../bugs/0.3.1/K27.md), [the index of names](list-index.md) and the plan with three builds were built anew, and history's index and the engine's heap were reworked in other ways. The patch no longer applies, and what follows is as it was written for 0.3.

**None of this is in the product.** No speed work lands while a wrong answer is known, and [four are open](../../docs/known-issues/README.md), all in negotiations.
[The patch](held-back.patch) applies to 6c34d112, and then needs `make web` and a new sample of format 12. Its own journal entries give each change's gain. It has:

- Admission for the whole node, which keeps promise 15 for edits, though not for searches.
- An index of names, titles and times. A search of a million documents fell from two minutes to between 12 and 300 ms.
- History's index in short bursts, which had caused half of Peak's tail, and a shorter pause in the feed.
- A smaller heap for the text engine, and a plan for `make performance` with three builds.

It passed the long tests, and all but two of the others. Both of those were faults of the tests, and are mended in the product.

## Figures

Three alternate runs of 8 to 15 s, on a new document, without TLS. The nodes and the load shared 32 cores. Times are in ms above the floor.

| | a0fbfdc | with the patch | target |
| --- | --- | --- | --- |
| Peak, acknowledged, p99 | 5.7 to 7.2 | 5.1 to 5.3 | 5, missed |
| Peak, seen elsewhere, p99 | 10.7 to 11.1 | 10.1 to 10.2 | 10, missed |
| Peak, resident, MB | 92 to 93 | 187 to 204 | |
| Hot at 20,000 edits/s, p50; p99 | 7; 33 to 34 | 11; 28 to 30 | |
| Hot at 50,000 edits/s, acknowledged a second | 44,200 to 45,200 | 30,400 to 31,600 | 50,000, missed |

With admission alone, one run each: of 75,000 edits/s in one document it acknowledged 34,400, and of 60,000 in 15,000 documents 19,200. Light writers lost nothing, and p99 was back within 200 ms after 0.5 and 1.3 s.
One node a site carried 23,900 of Firm's 25,000 edits/s, with a p99 of 2.7 s, on a crowded host.

## Before it lands

- Admission's model was raised from 2,000 to 8,000 edits/s. An independent check found that this eases it: at 2,000, five cases keep only 82 to 84% of the ceiling, and light writers wait 1.5 s. Restore that case.
- The patch drops `TestATypistGoesOnBesideAFlood` for a weaker test.
- One return after 3,600,000 edits failed its checks with 410s. The base that we decoded was from before the outage, so the fault is in the load (`bench/mirror.go`), and is not mended. That run's live heap was 129 MB, against a target of 50.

## Other systems

In the same runs, each alone on the machine, at 2,000 edits/s:

| | p99, ms |
| --- | --- |
| etcd, at its leader's site | 5.7 to 6.4 |
| etcd, at the other sites | 88 to 89 |
| etcd, while its leader is killed | 2,100 to 4,500 |
| Hocuspocus, which has no links and is not durable | 23 to 30 |

Offered 3,000 edits/s, Hocuspocus acknowledged 2,500 to 2,600. When we ran these systems side by side, its p99 was ten times as long, so those runs are left out.
