# The pool: never overspent, and nobody waits

Status: stands.

**The problem.** One daily budget is spent from 192 accounts (64 shards at 3 sites) that are up to 240 ms apart and may be cut off.
Asking anyone before an edit would double its wait. Not asking must never overspend.

## What the prior art teaches

- **Check, then add, overspends.** In LiteLLM's issue 34732 a hook reads the spend, admits the request, and adds its cost afterwards. The add is
  atomic, but the admission is not, so the overspend grows with concurrency. Hence: the debit *is* the admission, in the same entry as the edit. And
  since a model's cost is known only afterwards, agents need holds (`pool-holds-and-limit.md`).
- **Escrow** (O'Neil, 1986). Set aside what a transaction may need, and concurrent transactions need no lock to keep a bound. Our quotas are escrow.
- **Bounded counters** (Balegas and others, 2015). Each replica owns rights, only the owner transfers them, and transfers are cumulative counters, so
  that replays are harmless. Our gives are those counters. Their cost is that a cut-off replica's rights are stranded for as long as it is away.
  We escape that only because an acknowledgement needs a second site: a cut-off site can commit nothing, so the other two can split its quota.

(The issue was read at first hand; the two papers are summarised from memory and from secondary accounts.)

## Decisions

**One way to move tokens.** The starting design had transfers within a shard and give-then-take between shards. We kept only the second. A give
within a shard costs one more entry and no more round trips, since the taker may spend as soon as its take is in its own log.
A counter names a site, and its taker is that site's *agent*: itself if it is in the roster, else the roster's first. So tokens on their way to a lost site are
taken by a survivor, and a take that was cut with its tail is simply made again. The same agent closes the site's holds and gets its refunds.

**One open day.** Rule 11 re-splits *every* day. The book instead keeps two purses, today's and the one that each later day starts from, and re-splits
both. An op that names a newer day closes the old one, of which only totals stay (the last 4,096 days on which anything happened; under 32 KB after
100,000 days). That is safe because an account never spends on a day older than one it has seen.

**Two books, not a book and a list of corrections.** An account must count what it has logged and not yet applied. Since ops from different sites commute,
it keeps a second book to which its own ops are applied early. An edit costs about 100 ns for both (`BenchmarkEdit`, busy shared machine).

**Refunds need no epoch.** We expected to need a flag for a losing copy from before a re-split ("old credit"). We do not: a refund is made when the later
copy is applied, which is on one side of `Begin` at every site. Before, it is in the split; after, the split left those tokens out.

**An instant 429 needs proof.** Only the charges and holds applied at this site count, never quotas on the board. So a 429 does not come early, and the retry
of an edit that another site has applied waits for that edit rather than being refused: its own cost still looks free from here.
The proof can be wrong for one link delay, always towards refusing, after a release or a raised limit that this site has not yet heard of.

## How it is checked

`internal/core/pool` has a world of all 192 accounts in virtual time, with model replicas. An audit, which does not use the books, counts each entry when it is
first applied anywhere and fails on the spot if a day's spent plus held passes its limit. `TestRandomFaults` adds loss, repeats, reordering, one-way cuts, dropped
sites with cut tails, snapshots, duplicates, a clock 90 s off, two-second days, holds and limit changes; then it heals, and one edit must get every token that is left.
`go test ./internal/core/pool -run RandomFaults -seeds N` runs more seeds; 2,000 have passed.

We broke 14 rules one at a time. Ten were caught. Four were not (a later-days move that crosses midnight, such a move taken a day early, a hold passed to two sites, a refund
to a dropped site), and now have tests of their own in `book_test.go`.

## What went wrong

- A past day's `held` was 0 in shards that had moved on and not in idle ones. The random faults found it. Now it is, everywhere, what was still held when the day ended.
- Reports were numbered from 1 by each account. A snapshot makes a new account *within* an epoch, whose reports every board would have ignored. Found by reading the replica; numbers now follow the process's clock.
- On real processes with two-second days, an edit sent 20 ms after midnight got a 429: the gate opens one link delay late, when a second site's midnight is heard of. Opening early on a guess at the delay
  would let one fast clock open a day, so instead such a request now waits for the gate (`Gate.Dawning`).
