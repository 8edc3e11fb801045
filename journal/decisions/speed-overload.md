# Shedding, and what one client may take

Status: partly replaced: the ration of heavy edits, by [merging in jobs](documents-apart.md).

**Problem.** Beyond its ceiling the cluster shed nothing. Offered 100,000 edits/s for 8 s, it acknowledged at a median of 20 s above the floor (quiet machine, `788f6c9`).
The bounds were on the host's inbox, which is emptied at every turn, and on a site's own 50,000 unapplied entries, more than there were connections. The queue was elsewhere: entries that were committed and not yet applied.

**Decision.** A replica refuses edits with 503 while that backlog is over 5,000 entries, about 80 ms of work (`8aa71e3`). Every site applies every entry, so each sees the whole cluster's excess in its own backlog,
with no message and no rate to configure. A slow site sheds its own clients, and does not hold back the other two.

**A second trap.** Under load a writer's edits overtake each other, and each ID below the writer's highest cost a read of the archive on the replica's goroutine: 18% of its time in one overloaded run on a busy machine.
It now remembers which of the 64 numbers below the highest are free. Retries from further back still read the disk, and were again 18% in a run that had queued for many seconds.

`bench overload --duration 10s` with `GOMAXPROCS=8` at `e7030fc`, on a quiet machine, one run each. The rate was given by hand: 40,000 is the highest that we had seen hold p99.

| backlog allowed | offered | acknowledged | their p99, ms above the floor | visibility p99 | back within | resident |
| --- | --- | --- | --- | --- | --- | --- |
| **5,000** | 80,000 | 61,800 | 96 | 307 | 0.2 s | 1,007 MB |
| 10,000 | 90,000 | 64,700 | 110 | 492 | 0.2 s | 915 MB |

Memory is about what it is at 50,000 edits/s; it still grows with the window of versions, which 10 s do not fill.
**The price:** a stall below the ceiling sheds too. Each run at 40,000 had 4,000-6,500 refusals in 600,000 edits, warm-up included, and the run at 50,000 had 23,000; all were acknowledged on a retry.
With 10,000 allowed there were none at 50,000, but p99 was 80 ms against 44, so we kept 5,000. One run each is thin evidence.

**What we saw fail.** On a machine that was itself short of cores (load average 80-100 on 32), with clients that retry at once at the next site, a Hot run fell far behind, and in one run edits went unanswered for over 45 s.
Nothing in the server slows such clients but `Retry-After`.

## Heavy edits

An edit is applied in one piece at every site, and the contract allows 16 MiB of patches: 500,000 of them held a shard for 1.9 s. We may not refuse it, so we bound the rate (`host/ration.go`).
An edit expected to take over 5 ms draws on a ration of a fifth of its shard's time, with 2 s of credit, and gets 503 when that is gone. Replace-all in 500 places is not touched by it.
The bodies in flight at a node are now bounded by 128 MB instead of 256; we did not repeat the run of 24 pastes that had reached 1.5 GB.

**Not solved** (though [now far shorter](speed-paste.md)): one such edit still stalls its shard for as long as it takes, and the ration is for each site, so three sites together may take three fifths. Applying an edit in slices would need a version that is half made.

## Neighbours

`bench neighbours --duration 5s` at `df04372`, one run on a shared machine at a load average of 6-17. Alone, the worst site's p99 was 11.3 ms above the floor, which is noise of the same size as the target of 10 ms.

| neighbour | adds to p99, ms | cores at its node |
| --- | --- | --- |
| 5,000 watchers | 3.2 | 2.45 |
| replace-all | -0.2 | 0.82 |
| 400 agents in one sentence | -5.5 | 0.94 |
| full reads | -1.9 | 3.3 |
| 16 MiB paste | **480** | 1.1 |
