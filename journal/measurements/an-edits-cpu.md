# Where an edit's CPU goes

Status: measured before and after [the loop's rounds](../decisions/loop-rounds.md). **The targets are missed:** 130 µs an edit, and 3 cores and a p99 of 25 ms at 25,000 edits/s.

**Method.** `bench firm --secure --nodes 1` and `bench hot --secure`, with three nodes and the load on four cores of a crowded machine. Each column is one run, and the mean of its three nodes' profiles.
Every check passed. Those cores were full, so work gathered by itself, the history's index gave way, and waits mean little. The stores were under a minute old.

| µs of one node, for each edit of the cluster | Firm, 4,000/s | Firm, 7,000/s, in rounds and with `--batch 10ms` | Hot, 5,000/s, with its rush of handshakes |
| --- | --- | --- | --- |
| **all** | **220** | **129** | **194** |
| the loop, without merging | 70 | 41 | 24 |
| merging | 30 | 23 | 30 |
| requests | 28 | 4 | 40, and 18 for handshakes |
| watchers | 28 | 19 | 14 |
| commits | 15 | 9 | 2 |
| links | 15 | 11 | 4 |
| the scheduler | 8 | 6 | 4 |
| the collector | 5 | 1 | 26 |
| checkpoints, the archive of IDs, compactions and images | 13 | 7 | 12 |
| the history's index | 0 | 0 | 12 |

The second column is **not** the product's gain: its rate is higher, and its load sends batches. It shows what is left once steps and requests are shared.
The limit [was reasoned](where-the-time-goes.md#the-limit) to be 50 µs.

## What the profiles say

- **Much of the cost is for each event, and not for each edit.** Without rounds a node took 0.83 cores at 2,000 edits/s in 30 documents, and 0.95 at 4,000 in 400. It takes as much as it can get.
- By the protocol, an edit takes about five steps at each site. We estimate a step's fixed work at 17 µs here, from the loop's 0.3 cores at both 3,000 and 7,000 edits/s. It is spread over some thirty parts.
- **What remains is flat.** In the loop and the merge, no function has over 1.6% of a node. The largest are compressing short pages of excerpts (2.3% with its callees), the pool's steering (1.9%) and the memtable's inserts (2.5%).
- At 3,000 edits/s a node allocates 18 KB an edit. No caller has over 4.3% of that, and probes and the pool's reports, which do not grow with the rate, have about a fifth.
- After three minutes at 3,000 edits/s, images were 1.2% of a node, compactions and flushes 3%, and checkpoints 0.7%. A budget of log that was four times smaller made checkpoints 1.4%, and moved nothing else.
  So we left those alone. The older stores of [twelve machines](firm-for-ten-minutes.md) spend more on them, and we did not reproduce that.

## On twelve machines, before rounds

These are four minutes of profiles, taken with 8a5f5ec9 and the budget for work that can wait. A node took 3.42 cores. The µs assume a quarter of 50,000 edits/s.

| work | µs | its largest parts, in % of the node |
| --- | --- | --- |
| the loop, without merging | 59 | admitting 5.0, applying 4.1, and about 6 in all for the fixed work of steps |
| merging | 52 | finding rivals 2.9, finding the place 2.5, inserting 1.7, measuring the base 1.2, excerpts 1.1 |
| requests | 35 | |
| watchers | 34 | |
| the history's index | 14 | |
| compactions and flushes | 13 | |
| the scheduler | 13 | |
| images | 10 | compressing 1.6 |
| links; commits | 10; 8 | |
| the collector | 8 | Allocating is another 6.5, spread over all the rows. No caller has over 0.25. |
| checkpoints; the archive of IDs | 6; 3 | |

So a loop with no fixed work, and free links, commits and scheduling, would save about 47 µs of 274. **Half cannot be had by sharing steps.** Our first guess, that the loop's 54 µs were mostly for its steps, was wrong at this rate.
