# A meeting that no acknowledgement waits for

Status: stands.

**The problem.** The number that matters most is the p99 while a site fails. Losing a site needs no meeting, but dropping it and taking it back need one each,
and a promise stopped both writing and witnessing for a round trip. `bench site-failure` showed it: two pauses of 160 ms in a 22 s run are 1.4% of the edits, which is the p99.

## Options

- **Meet less.** Drop a site only after a minute. That hides the pause from a short test, not from users; a restart still needs its meeting; and unstable entries pile up in memory meanwhile. Not built.
- **Keep writing in the old epoch after a promise.** The design's model refutes this (`nopause`): the new epoch's start is fixed by the promises, and would cut what was committed after them.
- **Change the roster by a log entry, with no re-split of quota.** Cleanest, but it means a different pool and different recovery rules, with no checked model behind them. Not built.
- **Split the pause into its causes, and remove each.** Built, in three steps.

## The three causes

1. **A promised site stopped witnessing.** But its partner stops *writing* in the epoch when it promises, and its promise holds its whole log. So the partner's entries cannot be cut,
   and it is safe to go on witnessing those (`commit.go`, `witnessing`). It must be the very process that installed the epoch. We allow it only when exactly two sites carry on:
   with three, a promise could no longer say which of two clashing copies the third had witnessed. With two, the rule that a site never witnesses a rival of its own copy is enough.
2. **A promised site stopped writing.** Now it *drafts* entries for the coming epoch and sends them behind its promise (`draft.go`). Each log opens an epoch with a begin entry that every replica can write for itself,
   so a draft's place is known before the epoch is. The partner installs as the promise arrives, and its vote is back one round trip after the draft left: the floor.
   A draft may spend a third of its site's quota, since no re-split can leave it less. Near an empty pool that is little, and charged edits wait for the meeting as before.
3. **Wrong guess: those two would do.** The caller's edits were then at the floor, and the other site's were not. It installs first, and then threw away the votes that were still on their way from the old epoch.
   Two votes from the same epoch commit an entry whenever they arrive, so it now remembers its own.

Varnholm killed at Peak and restarted 20 s later; acknowledgements in ms above the new floor of 160, through both meetings. One run each, on a shared machine.

| | Kestrel Bay (the caller) p99 / max | Northmoor p99 / max |
| --- | --- | --- |
| steps 1 and 2 | 6.1 / 30 | 56 / 164 |
| all three (5ca3ec0) | 7.9 / 27 | 6.6 / 37 |

Before any of them, the same scenario gave a p99 of 37-143 ms over the four kinds of failure, on a busier machine ([first runs](../measurements/bench-first-runs.md)).

**What it costs.** About 250 lines, and a subtler protocol. Watchers still wait: a draft is shown elsewhere only once its own site has installed and voted, up to a round trip later.
Edits that settle a reservation, and every edit during a clash, still wait for the meeting.

## An independent check

We added both rules to a copy of the design's model (63 lines). A process that was live when it promised goes on witnessing the logs of the meeting's members, if there are exactly two, and may draft.
A draft counts only in an epoch with its base, and commits on the votes of any two sites that installed, its author or not. Edits were free: the model has too few tokens for a third to mean anything, and it has no IDs or horizon.

| run | result |
| --- | --- |
| exhaustive: 2 writes, 2 meetings, a catch-up | 2.6 million states, no violation |
| exhaustive: 1 write, 3 meetings, a catch-up | 7.1 million states, no violation |
| random, with restarts, bad disks, zombies and retirement | 727,504 runs, no violation |
| witness every log after a promise | an acknowledged entry is lost |
| carry on after a second promise | an acknowledged entry is lost |
| drafts count whatever the base | one dot names two committed entries |
| carry on with three members | no violation in 140,310 runs: that limit is only for clashes |

Tokens, IDs and clashes are left to the [simulator](simulator.md): the stories `draft-*` and `carry-on-*`, with seven mutants. In the story `no-pause`, with an edit every 10 ms at each survivor,
none waits 20 ms beyond the round trip through a drop and a return. Before step 3 it showed 60 to 80.
