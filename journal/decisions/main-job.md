# The main job, and what came before us

Status: stands.

**The job:** one edit to a shared document, from send to acknowledgement (charged, and on two sites' disks), and on
to the watchers at every site. Nothing lost and nothing overspent come before any figure.

**The target:** the p99 wait for the acknowledgement above the floor, at Peak (2,000 edits/s on a 3 MB contract),
also while a site fails. The floor is the round trip to the nearest reachable site: 80, 80 and 160 ms on the standard
links. Then remote visibility, and then edits per core. Figures are in [docs/performance.md](../../docs/performance.md).

That target rules out a leader. With one Raft log, two of three sites pay a trip to the leader on top of the floor, and all
three stop when its site dies (the starting design measured etcd at 164 / 83 / 243 ms, and a stall of 3.7-4.9 s).
So each site writes its own log, and any second site can confirm an entry.

## What prior art says about snapshots

The figures here are the starting design's, not ours.

- **History kept for ever is what makes catch-up slow.** After 3.2-3.6 million edits Yjs and Diamond Types hold 1.2 GB
  and take 43-72 s to catch up. No encoding mends that: the tombstones have to go.
- **Purging must be agreed before it happens.** Loro's shallow snapshot is small, and then rejects an edit made before the cut.
  Yorkie collects only what every client has seen, so one absent client stops it. Fluid has the right shape, a window
  below which nobody may refer, but gets it from a central sequencer. We take the window, and agree on it through
  promises in the logs ([horizon](logs-and-snapshots.md)).
- **"The text at the horizon, plus the log" is not a snapshot.** Replaying two minutes of log costs seconds. A snapshot is the whole window, ready to use.
- **The three seconds are mostly TCP slow start**, so round trips are counted and the bytes are striped ([links](links.md)).

## What prior art says about budgets under partition

- **Check-then-add overspends.** LiteLLM reads the spend, calls the model and adds afterwards; concurrent callers all pass the check.
  The debit has to be the same step as the decision. Here it is the same log entry as the edit.
- **Escrow** (O'Neil) and **bounded counters** (Balegas and others) make that step local: each site spends only rights that it holds,
  and only a giver can move them. Their known cost is that a cut-off site's rights are stranded.
- **Our acknowledgement needs a second site, which removes that cost.** A cut-off site can commit nothing, so the other two may close its
  log and take back what it had not spent, much as BookKeeper fences a ledger. The same fact lets the horizon move without it.
- **A disk cannot vouch for itself.** Viewstamped Replication's recovery and crash vectors both say that a restarted process must ask others
  who it is. We apply that to every restart, since an old disk looks exactly like a good one ([meetings](meetings.md)).
