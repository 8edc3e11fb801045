# Reviewing under faults

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

Suggestions, `if_unchanged`, settling and comments had been tested only on a healthy cluster. Someone who had not written them listed what they promise ([the list](../../docs/checking.md#reviewing)),
and checked that in two ways: in the simulator (`TestReviewsUnderFaults`), and on real processes (`quillmesh verify reviews`). No run applied two rivals, decided anything twice or charged twice. They found five other faults.

## What was wrong

**A rewrite at the start of the text was never decided.** The simulator's first seed showed it. A pure insert at offset 0 keeps its head at the start of the text, and its request stayed with the first character.
Once anything else was inserted there, the deciding site did not find the head at the request, took the suggestion for decided, and cleared the request. The agent was told `pending` for ever. The request now starts on the same side as the head.

**A handoff forgot where the decisions end.** Any site acknowledges a decision as soon as it has applied it, and freshness allows for that because the decider says where its last decision lies. Its successor said 0.
In seed 9105019 the other two sites had voted for the decider's last entry, one acknowledged it, and the other then probed the successor and claimed to be fresh without it. That was one seed in about 50,000.
We could have taken a successor's whole log for decisions, which needs no new field, but any stuck entry would then make other sites stale. The handoff now carries the place.
So rare a seed is no use as a test, so the simulator also requires that the place never falls within an incarnation, which fails in its second seed without the fix.

**400 agents stopped the cluster.** After the load had ended, 64 retries at a time kept every node from answering for minutes, in a run with faults. A profile showed two causes.

- A proposal reads the text at its base, up to three times. A reader of a version that is held in [compact form](../decisions/text-archive.md) decodes the whole window for itself, which took seconds here, and those decodings queued with no deadline.
  A plain edit on such a base has the document decode it once for all. A proposal's reads, and those of a `replace`, now do the same.
- Outdated suggestions pile up in the few leaves of a contested text, with the removed pins of the last two minutes. Adding, removing or finding a pin loaded the value of every pin in its leaf: `removePins` alone was 43% of a node's CPU.
  Each pin now has a tag in the space of its index, with its kind, a removed bit and the low bits of its ID, and the leaf's totals are kept up as it changes.

**A site that replays a log fetched one payload in each round trip.** Seed 9102501, in which every edit is large, had a wiped site take over 30 seconds for 400 entries. It now asks for eight at a time.

**Two sites waited for ever for a snapshot's history.** In seed 9202202 all three restarted. One sent the others its snapshot, and then installed a view that began a new timeline.
Its pages of history were then ignored, rightly, but the snapshot was never given up, so nobody asked for another. A reply from the donor on another timeline now drops it. This has nothing to do with reviewing.

## 400 agents and 20 sentences

The agents do not pause. All processes share one machine of 8 cores, with the usual delays between sites. Each row is a single run. Waits are from sending a rewrite to its answer, at Varnholm.

| | rewrites a second | applied | p50 | p99 | findings |
| --- | --- | --- | --- | --- | --- |
| before, no faults, 60 s | 383 | 33 | 612 ms | 2.6 s | five retries ran out of time, and said `pending` |
| before, 14 faults, 60 s | 376 | 34 | 609 ms | 3.4 s | no recovery in four minutes |
| after, no faults, 60 s | 760 | 67 | 310 ms | 1.9 s | none |
| after, 14 faults, 60 s | 600 | 59 | 335 ms | 2.6 s | none |
| after, 41 faults, 180 s | 428 | 36 | 341 ms | 3.0 s | none |
| after, on a second machine: no faults, 40 s | 1,204 | 105 | 220 ms | 0.9 s | none |
| the same, 15 faults, two nodes a site, 60 s | 868 | 84 | 275 ms | 2.3 s | none |

The other two sites' medians were up to 170 ms longer. The rows after the fixes include the indexing of history, which the first two lack.

What is applied is bounded by the round trip: a sentence takes one rewrite, and the next must be based on it. The cost of a pin still grows with the pile in its leaf, only more slowly.
Splitting leaves by their pins would not help, since the pile lies on a few characters.

## The checks themselves

- The simulator's smallest fetch, of 200 bytes, is meant to bring a few entries, and brought one of these. About one seed in 1,300 then missed the 30 seconds that a refill is given. We followed eight: all had that fetch, and all recovered within 13 seconds more.
  These runs now fetch at least 1,000 bytes, and the limit is as it was. What still failed then was the payloads, above.
- Three seeds said that the pool's last tokens were stranded. In the one that we traced, a rewrite that the check itself had just sent was charged after it had read the total. Those rewrites are now free.
- `make mutants` has 22 for reviewing. Twenty are caught, 16 of them within two seeds, and the last at seed 260.
  `review-zombie-gives-verdicts` and `review-settlement-in-flight` survived 3,000 seeds, so nothing yet shows that those two rules are needed.
- From outside, nine planted bugs are each caught by the rule meant for them, and so are 20 doctored records.
- We expected two agents who each add words at the end of one sentence to be both applied. The route had allowed for that already, and taking it out is now one of the planted bugs.

Over 80,000 seeds ran in all, over 29,000 of them with the larger fetch. Those had two failures, the payloads and the snapshot, which pass with their fixes. About 1,000 of these seeds ran after the first of those fixes, and only the usual tests after the second.

## What is left

- An accepted suggestion is based on the deciding site's newest text, so words typed just beside it, that neither its author nor its reviewer saw, are not listed as a conflict. An accept names no base, so nobody knows what the reviewer saw.
- Two different suggestions that are both kept under one ID share their verdicts. Neither check sends those.
- Suggestions of several patches are not sent under faults, though a `replace` can be trimmed to several.
