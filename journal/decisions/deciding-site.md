# The deciding site

Status: stands.

## The problem

The merge keeps every insert. In a trial of 0.1, two agents changed "30 days" to 45 and to 60, and the contract read "within 6045 days".
So an agent needs a rewrite that applies only if its words are unchanged, and people need to accept or reject a suggestion once, from any site.
Both are a compare-and-swap, and three logs with no common order do not have one. Typing and proposing must still wait for no particular site.

[The protocol](protocol-in-full.md#the-deciding-site) says how things are now. Where there are no figures below, the options were weighed by argument, and only the chosen one was built.

## How a request reaches a decision

| option | |
| --- | --- |
| Forward the request to the deciding site | Sites exchange only logs, so this needs a second way between them, with its own retries and overload. The charge would move to the decider, away from the agent's reservation. Nothing could be recorded while that site was lost. |
| Give rivals one edit ID, and let the ID conflict choose | It needs no decider. But an ID conflict stops the votes until a view change, so every race would pause the shard. And rivals that overlap only in part have no ID in common. |
| **Log the request as an edit; the decider answers with another** | Chosen. The request is durable and charged at its own site, and travels as any entry does. It costs two entries for each rewrite. |

Three smaller choices follow from that.

- **A suggestion is pins in the text, with no second table.** It then has a place at every version, and checkpoints, snapshots, backups and erasure already carry it. The price is five pins for a rewrite, which stay in the text for minutes after they are removed.
- **A verdict is an edit's ID**, such as `accepted` and the suggestion's ID. IDs are remembered for ever, so they answer a late retry when the pins have long gone, and a second verdict would be a duplicate.
- **The office moves by nomination.** A site that logs a request asks for the third site, if that is much nearer to it than the decider. A fixed choice would need the operator to know the links, and a view change for each move would cost all the shard's edits.
  On the standard links the office comes to rest at Kestrel Bay.

## What a rewrite waits for

Half of the agents' replaces in `quillmesh bench day` use `if_unchanged`: 700 a second, of which 5 to 6% are outdated.
Varnholm's request is committed when Kestrel Bay votes for it, and the decision when Varnholm does. So it should wait one round trip, its floor, and so should Northmoor.
Kestrel Bay, deciding only on committed requests, should wait two.

These runs had one 8-core machine for each site and one for the load, for 35 s. Times are p50 and p99 in ms above the floor. There is one run of each build; the third was on other machines.

| | Varnholm | Kestrel Bay | Northmoor | edits that merge, worst site | search p99 |
| --- | --- | --- | --- | --- | --- |
| as first built | 49, 120 | 153, 278 | 48, 115 | 38, 121 | 59 |
| passing over leaves of removed pins (4e8b1a8) | 22, 57 | 101, 135 | 22, 53 | 12, 36 | 15 |
| the same, with verdicts that wait as retries do | 114, 195 | 105, 133 | 112, 179 | 15, 38 | 16 |

The second row is as designed, given that any edit waited 12 ms at the median: a rewrite pays that about twice.

**The freshness rule for decisions is worth about 90 ms** at the two sites that do not decide. A site may acknowledge another's entry to a retry only once a second site knows that it is committed.
Decisions are exempt, because probes say where they end. The third row takes that exemption away.

## The bottleneck was finding the requests

We suspected the second entry, the frozen reads and the lookups of IDs. None stood out in the profile. The decider's loop was never idle, and 60% of it was listing the requests of a document.
A leaf knew which kinds of pin it stored, but removed pins are stored too, so nearly every leaf of the contract seemed to hold a request. Every shard waited behind that.

| the decider's loop, in seconds of 25 | in all | deciding |
| --- | --- | --- |
| as first built | 25.4 | 16.1 |
| a leaf also knows the kinds of its standing pins (4e8b1a8) | 19.2 | 4.5 |
| requests are listed for a new one, or when one was put off, and otherwise four times a second (4807d7c) | 14.6 | 2.3 |
| with early decisions | 16.6 | 3.1 |

The last two rows also have d127b0e. Day keeps 20,000 reservations open, and searching their trees was a fifth of the loop, in cache misses. Two of the three kinds of tree now have their keys in their nodes. That took applying the pool's ops from 3.1 s to 2.6 or 2.7.

## One round trip at the decider

| option | |
| --- | --- |
| Log the rewrite as a plain edit | Unsafe. Its retry at another site is logged as a suggestion, so one ID would have two bodies, and the suggestion would then be found outdated by its own words. |
| One entry that is both request and decision | Safe, and saves an entry. But one entry is one edit and one ID throughout the state, the history and the dedup records. |
| **Log the decision as the very next entry** (ed4c96b) | Built. The request is the same as any other site's copy, and the decision the same as a later one, so retries need nothing new. |

Two things had to be added. The text may never show such a request, so the decider remembers its place until the decision is merged.
And the request can still lose to a different edit under its ID. Its decision would then apply words that nobody was charged for, and that their sender was refused. So the view change makes both no-ops.
It may: votes cover a prefix, so neither is committed. The protocol's model has no decisions, and was not extended.

The simulator's runs with reviews had no race of that kind, so `TestReviewsUnderReusedIDs` adds them. 400 of its seeds pass, with 1,000 each of the runs with reviews and with history.
Without the rule, seed 34 fails. Four more planted bugs die within ten seeds.

The separate machines had by then become crowded: plain Peak's median there was 20 to 30 ms. So these runs had all three nodes and the load on one quiet 8-core machine, about twice as fast as those.
They are of c0fb27c, with and without the one call, in turn, for 30 s each. Every run passed every check.

| p99 above the floor | Varnholm | Kestrel Bay | Northmoor | edits that merge | search | cores a node |
| --- | --- | --- | --- | --- | --- | --- |
| target | | | | 10 | 20 | 2 |
| deciding on committed requests | 37, 31 | 112, 106 | 37, 34 | 24, 18 | 7.5, 5.7 | 1.40, 1.42 |
| **early decisions** | 31, 31, 34 | **29, 29, 87** | 34, 31, 31 | 20, 19, 20 | 6.4, 6.0, 5.9 | 1.39, 1.38, 1.40 |
| `--merge-only` | | | | 18 | 7.0 | 1.37 |
| early decisions, `--fault kill` of Kestrel Bay | 1,312 | | 1,431 | 38 | 15 | 2.07 |

Kestrel Bay's median fell from 90 to 6 ms, and no cost shows, so early decisions stay.
A rewrite still takes two round trips there if the text lags behind the log, or a rival is in flight. We infer that over 1% did in the third run.

## What is left

- **Edits that merge miss their target of 10 ms**, with or without `if_unchanged`. Rewrites raise their median from 2.8 to 5.3 ms. On the slower machines the loop was still 60% busy, with no one cause: the pool and merging are the largest parts.
- The target of 2 cores is met on the fast machine, and missed on the slower ones, where a node took about 3. A third of that is searches and quotations, [as before](search-in-place.md).
- When the decider is lost, the rewrites of the next second or so wait for it to be dropped. Their p99 was 1.4 to 1.8 s in three runs, and 3.5 s in one on crowded machines. Edits that merge do not wait for that.
- Naming a version of the contract took 1.2 s, and its redline 1.5 s. We did not look into either.
- **The load's own check was wrong at first.** It took two spaces for three words, and so wanted end words to be spared that the rewrite had not kept. Runs before 09df8f1 failed on that a few times each, those in the first table's last two rows among them. No later run has.
