# The late answers of the release's seeds, traced

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**The problem.** The three seeds of [the release's check](release-check.md) ran on d885264, each on one machine of eight cores. They had late answers of several kinds, and two of them failed.
A late answer may stand only once its cause is known. We read the records, and ran short rounds with a build that logged each refusal, load and slow handler, beside each process's CPU time.

| what was seen | cause | now |
| --- | --- | --- |
| four shards never recovered | a snapshot from a past timeline | mended in 451d42d |
| "acknowledged no edit for 3 s" | the client was charged for the node's own waits | mended in f4227fe |
| the same, for a document with few edits | a handoff's 503s, and then a dry pool | [stands](release-check.md#findings), as finding 29 |
| slow or stale reads after a move | the new host loaded the text after the handoff | changed in 6887358 |
| starts of over 3 s, answers after over 5 s, stale reads after a fault or as a round begins, and a watch that took 3 to 4 s to open | no idle core | [a stated limit](../../docs/limits.md) |
| a node was not seen to recover | the same, for minutes | inferred, and not mended |
| one shard was stale for 3.3 s after overlapping faults | a view change that took 2 s | **open** |

## Four shards that never recovered

In round 6 of seed 274058319, northmoor was cut off. Then varnholm lost its disks while kestrel-bay was killed. Four shards never formed a view again, and the judge counted 6,249 wrong answers, since its final reads of them were stale.
**Nothing was lost.** Started on copies of the disks, all four recovered in half a second, from kestrel-bay's snapshots.

They were the four that had to [copy history before installing a snapshot](../decisions/whole-history.md). We made several wrong guesses about that copying, and 24 faults of the same shape did not repeat it. Then we printed each disk's view.
All three sites had promised a view, and kestrel-bay had installed it, which began a new timeline. The other two held its snapshot from the old timeline, and ignored its history for ever.
[The simulator had found this](review-check.md) in the meantime. The scenario `donor-begins-a-timeline` now has this case, and fails without that fix.

## A busy node blamed its client

We expected the stalls to come from drains, since most were near one. The record showed `503 overloaded` instead, for every document of one node, for up to 13 s after that node had started.

A merge was [priced by a stopwatch](../decisions/documents-apart.md), which also ran while its goroutine waited for a core. One edit took 70 ms by the stopwatch and 0.26 ms on a processor.
In one second a node charged the checker's credential 1.9 s for merges that had run for 0.17 s, and a debt of 2 s has a client refused. The same figure made a document seem too slow to take more edits.

| option | |
| --- | --- |
| Charge nothing while the node is [starved](../decisions/starved-nodes.md) | An attacker can starve it. Not built. |
| Charge only after a second slow merge | A starved node has many in a row. Not built. |
| **Charge the thread's own CPU time** | Chosen. It costs two system calls for each batch of merges. The stopwatch still ends a batch, so the loop is held up no longer than before. |

Before and after ran side by side, on four cores each. Refusals for a document's backlog fell from 7,059 to 355 with one node a site, and from 1,239 to 123 with two. In four full rounds afterwards, nobody was refused for a debt.

## A move left the loading until last

A learner copied a text's chunks, but loaded the text only when a client asked, which was after the handoff. On a busy machine that took 1.2 to 2.7 s for the 3 MB document.
A learner that has caught up now merges every edit, and the handoff waits up to 5 s for that. With idle cores the load had been hidden behind the view change, and the longest gaps were 0.5 to 0.8 s both before and after.
On four cores each, the longest was 1.4 s before and 1.2 s after. **So no gain is shown yet**: those documents were only two minutes old, and quick to load.
That run with the change also had 462 slow answers, all in the last three seconds of its load and none inside a node. The run without it had none, and four gaps of 3 s.

## The rest is a machine with no idle core

When nodes return, the checker's waiting clients all dial and retry at once. During a start of all nodes, and during the double fault that gave the slow answers, the machine was 0 to 8% idle, and the checker took two to three of its eight cores.
A starting node spent 23% of its time on TLS handshakes and 24% on the collector. In a round with 32 answers over 5 s, no read or edit had spent even 4.5 s in a node's handler.
The texts of the large document load in 0.3 s on a quiet machine, and in up to 2.7 s on such a one. A round begins with that too, since a text that has been idle for a minute leaves memory.

**These machines vary more than the builds do.** One build on one machine was late in 7 of 16 starts, by up to 1.3 s. A quarter of an hour later, its 21 starts took 0.9 to 1.1 s.
For some minutes we took that for the effect of our changes.

So we gave the checker a machine of its own, and each site another, with three nodes a site, Peak's load, TLS, and round trips of 80, 160 and 240 ms.

| | one machine | four machines |
| --- | --- | --- |
| all nine nodes start at once | up to 5.8 s | 1.3 to 1.6 s, six times |
| one site loses its disks while another is down | answers after up to 7.9 s | ready 1.6 and 1.8 s after the second returns |
| a site returns blank after three minutes or more | 2.9 and 6.5 s, with two nodes | 2.4 s |
| the slowest answer | 7.9 s | 3.3 s, of 2,328,395 |

The judge found nothing wrong in that run's 644,441 acknowledged edits. It had no cuts or pauses, and the judge does not look for stale reads on separate machines.
The first column is of d885264, but for the 2.9 s. The second has the changes of this entry, but for the learner's.

**Seed 358146920 failed in round 7**, with 79,455 slow answers, and a node that was "not both ready and backfilled" for a minute. In that minute the node answered 13,703 of 13,840 reads with 200, as the other eight did,
its log shows no waiting, and the round converged in 42 ms. Reads took 2 to 3.5 s on average, and the check allows 1 s for readiness and 2 s for the status. It does not record those answers, so the cause is inferred, [as it was before](../decisions/starved-nodes.md).

Two changes make a start cheaper. Indexing history took 11% of it, and now waits for 15 s (95dbb63). The collector has a starved node's room until the node is ready (e58af08).
Side by side on four cores each, the median start of all nodes fell from 1.41 to 1.21 s, and the longest from 2.86 to 1.86 s, by the nodes' own logs. Starts of single nodes in groups did not change.

## The seeds again

These ran on e58af08 with the extra logging, on other machines, and not to their full length. None had a wrong answer.

| seed | late in each round, d885264 | e58af08 |
| --- | --- | --- |
| 583920147 | 1, 0 | 0, 18 |
| 274058319 | 23, 6, 2 | 0, 0, 0 |
| 358146920 | 646, 7 | 211, 5 |

**The 18 are not explained**, and the machine had idle cores. The link between varnholm and northmoor was cut, kestrel-bay's links were slowed by 1.4 s, and then it was killed, all within 2.2 s.
The first two met again 0.9 s after the cut had healed, and 63 shards had a view of two within a second or so. One shard needed two to three seconds, and was stale by up to 3.3 s at both sites. The logs do not say which proposals failed.

## Liveness seed 18919

At 85be5ce a healthy site was stale for 1.1 s. The check stops at the first breach, which is why it had seemed to miss by 1 ms.
B restarted just as an ID conflict began a view change. The first proposal named B's old incarnation, the next two crossed and were refused, and B paused for 0.3 s before the fourth succeeded. No replica was asleep.
That is the [stated limit](../../docs/limits.md) of a conflict beside a site that fails again and again. The seed passes since 0785792 or earlier, but only because its run has changed. Nothing was mended.

## Pauses, and resets during a catch-up

[Three answers of up to 5.7 s](check-of-the-fixes.md) had been seen just after a paused node resumed. One run on eight cores, with six nodes and that seed's load, had 11 faults of these two kinds and no late answer or start. They are still not traced.

    quillmesh verify --seed 727490 --faults pause,reset-return --nodes 2 --docs 12 --secure --tools --batches --duration 80s

Two of the known delays are real on any machine, and now have marked tests: `TestBugHistoryWaitsForItsWholeIndex` (known-31) and `TestUnfixableASiteThatIsCutOffDuringARefillServesNoRead` (known-32). No fix of either was tried.
The first needs an index that is copied, or made from the newest edits backwards. The second would have a site wait for all its texts before it is ready, which the 3 s of a start do not allow.
