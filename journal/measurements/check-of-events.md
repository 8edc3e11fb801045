# An independent check of events and places

It held [events](../decisions/events.md) to the contract with its own requests, on real processes. It found no missed event and no leak.

## What it found

| | the mechanism | now |
| --- | --- | --- |
| `needs=me` listed every document, and `month` gave one day's spend, both with 200 | unknown parameters are ignored | 400, which says what to ask instead. Caps, prices and search have no routes, and give 404 |
| `fresh=true` was ignored by events | likewise | it is honoured |
| a full disk left `forward` with 512 bytes of its cursor, so it could never go on. A kill between two calls would leave none | the file was truncated and written in place, up to once a second | `durable.Swap` |
| the example agent renamed its new cursor file into place even if the write had failed | `errors.Join` evaluates both its arguments | it stops at the first error |
| that agent answered every mention with an error while its first node was down, and passed over a mention on a 401 | | it tries each node, and stops on a 401 |
| a node with a blank disk answered 409 `format_off` until it heard another site. That is final, so it ended a follower, `forward` included | a blank store has format 12. Found once in four runs of the test of places under faults | `node.Require` gives 503 until the node can tell. Matters, mentions and `Quillmesh-For` had the same fault |
| streams with no filter starved edits | below | they give way |

## Many streams with no filter

`BenchmarkEditsBesideUnfilteredFollowers`, with 2,000 streams and 300 edits a second, so 600,000 events a second are owed.
The streams' node had one core of a crowded machine, and the other two nodes and the clients shared another. Three alternate runs of 10 s.

| | an edit's p50, ms | p99, ms | thousands of events a second |
| --- | --- | --- | --- |
| before | 4,587; 10,878; 11,387 | 15,526; 20,506; 18,894 | 273, 197, 225 |
| events spelt without reflection, into buffers of the right size | 361; 970; 1,636 | 1,744; 3,629; 7,886 | 507, 465, 422 |
| and a stream whose last page had 16 events passes a `slots.Turnstile` | 33, 36, 27 | 296; 1,081; 241 | 568, 374, 532 |

Encoding was a quarter of the node's profile. The turnstile alone gave 59 and 506 ms in one run.
When all four processes shared both cores it gave 414 and 137 ms at the median, against 604, and no better a p99: it cannot give way to another process.
Streams with few events never wait, since 30,000 of them need more passes than a busy turnstile allows. Their benchmark was not run again.

## What held

- **A host that hangs** was expected to stall the hub, and a design that leaves stragglers behind was sketched. It was not needed, since a call passes over a host that is not prompt.
  From an acknowledgement to its event took at most 0.7 s with a paused neighbour, 0.2 s with its disk's writes or reads hung, and 0.3 s with it wiped. A host that answers probes while one shard is stuck was not staged.
- **A cursor at a site that is behind** keeps its place, says `stale`, and misses nothing after the cut.
- **An override** that gave up edits gave `reset` to cursors from before and after them, to open streams, under a filter and with `limit=1`. The site that came back gave no second one.
- **Rights** were ended by a refiling, a team and a wall while the followers' site was silent. No stream or cursor there told of a later comment or erasure, and the new team missed nothing.
- **The first cursor after `finish-upgrade`** led to every comment that was sent after it.
- **Places** never went back under a cut, a kill and a refill. The first form of that test counted a version's edits, and failed with a place that was one ahead.
  An edit that is retried at a second site can be logged twice, and its version counts both. The test now compares the versions themselves.
- Forged and cut cursors get 400, in `after` and in `Last-Event-ID`.

## Three tests that events had changed

| | |
| --- | --- |
| a restricted matter reaches no outsider | weaker: it dropped any long token from every route's answer, and never gave events a cursor, so their pages were empty. It now drops only the cursors of events, searches them for whole names, and asks from before the matter's documents |
| an entry keeps unknown fields | a little weaker: it took the expected format from the table under test. It now names the two new kinds |
| erasing reaches every table | as strict. The index is not keyed by name, has no words, and its own test shows that an erasure leaves one row |

## What is left

- A document forgets places beyond 1,000, and sites may forget different ones.
- `GET seen` without `fresh`, and the answer to a `PUT`, can lack what was just marked at another site.
