# One probe for all the shards that two nodes share

Status: stands.

**Problem.** Staleness, fresh reads and failure detection all need a recent word from another site's replica, for each of 64 shards, several times
a second. A heartbeat for each shard would be 1,280 exchanges a second between idle nodes, and idle shards must cost no traffic of their own.

**Chosen.** A node pings each node that shares a shard every 100 ms, and at once when a replica asks. The pong holds only the statuses that changed since
a counter named in the ping (`internal/node/probe`). The asker keeps a copy of the rest, and hands every replica its peer's status with the time at which the *ping* was sent.
The pong also carries the wall clock for the day gate, the node's part in moves, and a digest of the placement table, with the table itself only if the digests differ.

Pushing statuses would halve the messages, but a push proves nothing about time without trusting clocks. A pull does: the answer was read after our own question left.

**What must be exactly right.** A delta is true only on top of the copy that it was made for. Three cases break the obvious code:

- Two pings overtake each other, so the pong with the later send time holds the older counter. Taking it rolls back some shards, and a third pong already
  under way then skips them. Pongs whose counter is lower than the copy's are dropped.
- The set of shards asked about grows, after a move. The new shards' statuses may not have changed for hours, so the ping asks for everything.
- Either node restarts. Both carry a random run number; counters and send times mean nothing across runs.

`TestStatusesAreNeverOlderThanThePing` delivers any recent message any number of times, with restarts at both ends, over 3,000 seeds.

**Skipping a pong is not free.** To spare a new link, 9bf474a left a ping unanswered if a long pong with the same counter had just gone. A second reader saw that with 16 busy shards this also holds on a working link.
Worse, a pong is handed only to the replicas that asked, so one document's fresh reads could take every answer from the other shards. Now it is done only in a link's first 5 s, and only for the same askers (8ad2f66). Found by reading; we did not reproduce it under load.

**Staleness across a hop.** A forwarded read's as-of time travels as its distance from the moment the question arrived, and is read as that distance from
the moment it was sent. That can only make it earlier, whatever the clocks say, and it does not count a long poll's wait against the answer.

## What an idle node costs

`go test ./internal/node -run - -bench Idle`, standard links, on a shared 32-core machine at a load average near 140, which inflates CPU time:

| nodes a site | other nodes | cores a node | sent by a node | resident |
| --- | --- | --- | --- | --- |
| 1 | 2 | 0.061 | 5.9 kB/s | 63 MB |
| 4 | 11 | 0.061 | 15 kB/s | 60 MB |
| 8 | 23 | 0.073 | 25 kB/s | 61 MB |

16 a site could not be measured there: the one process that holds every pair's delaying proxy ran out of its 20,000 file descriptors.
That run also showed a mistake: before any shard had a host, every node opened 32 bulk lanes to every node that *might* be its donor. Lanes now open only to known hosts
of founded shards, or in a cluster of three nodes.

**Tried and dropped** (f37e676, removed in fc3ff59). A profile of an idle node put 37% in the replicas' goroutines and 33% in the scheduler waking them, so I let an idle
replica sleep through pongs that brought no news. I guessed that it would save two thirds. It went from 0.062 to 0.050 cores, one run each, which is about the noise; and it made
round trips, by which a donor is chosen, and silences up to 250 ms late.
