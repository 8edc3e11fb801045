# The simulator: what it checks, what it found, and what it would notice

Status: stands.

`internal/check/sim` runs the production `replica`, `roster`, `pool` and `text` of three sites in one goroutine, on virtual time. It has three parts:
random seeds (`make sim`), 106 scripted [stories](../../internal/check/sim/testdata/README.md), and 124 mutants (`make mutants`). One oracle watches all of them.
At cc26f7a, seeds 1 to 100,000 pass, and 20,000 more with a dry pool; 120 mutants break a promise, three only change a story, and one is redundant. Almost any change to the protocol reshuffles them, so a seed is cited with its commit, and its bug is kept as a story or a test. It also keeps a [vigil](staying-fresh.md) for the time limits of promise 6 (`make vigil`).

## What it models

- **Faults:** lost, repeated, late and reordered messages; cuts of any shape; pauses; crashes that keep any prefix of the unsynced writes; slow, old and empty disks;
  zombies, also beside a copy of their own disk; shard moves through a learner; skewed clocks; retirement. Each seed leaves out about half the kinds, and shrinks the sizes and windows.
- **Clients:** edits on old bases, retries at any site, clashing IDs, reads of every kind, holds, limit changes, and a watcher at every replica.
- **As it runs:** one version is one text, for readers and for watchers, also across a snapshot; causality; the staleness bound; an epoch starts with all that was committed; no day opens early;
  a 410 only beyond the window's time *and* edits; an acknowledged edit's retry is never refused.
  And now and then a second replica is opened on the disk as it stands, so that a vote, promise or pledge that runs ahead of its sync is caught without a lucky crash.
- **At the end:** all converge and acknowledge. Then one site is lost: the other two acknowledge and, in half the seeds, pay for one edit that costs all that is left.
  The site returns, perhaps on an old or empty disk, and is ready within 3 s (30 s in the seeds whose fetches are shrunk to 200 bytes).
  The text is exactly the edits that were shown, none of them refused; the ledgers are exactly their costs, within the limit.

One seed in 199 runs all 64 shards, so that the pool is really empty; the others run one or two, and are held to those shards' share.
A seed costs about 90 ms of CPU (12,000 in 18 CPU-minutes, on a busy shared machine).

**It does not model** the node (placement, routing, feeds, HTTP), Pebble, damaged bytes, TCP or bandwidth, or CPU time. So its 3 s count round trips and timers only, on texts of a few dozen characters.
The oracle knows no merge rule beyond "between its neighbours". Overrides, foreign disks and two lost disks at once are in stories only. The 7-day end of the window is not reached.

**One bad disk at a time** is read as the design's model reads it, or more harshly: there, a pledged or never-seated zombie counts for ever; here, only while it lives.
When such a zombie promises, its site's own disk counts as old until it has met again, since the seat may have gone back to the zombie.

## Bugs found

Each but the last has a mutant that puts it back. The third, the seventh and the last have no story, and the first one's story does not kill its mutant: seeds do.

| what | found by | fix |
| --- | --- | --- |
| Stall: two replicas had each trimmed what the other lacked | seeds 57, 87 | 2467869 |
| Stall: after a restart of all three, what was known to be committed was not causally closed | seed 487 | 21fc82b |
| A hole in a replayed log | seed 5757 | 9ceed98 |
| Stall: backfill from a donor that was itself backfilling | seed 43 | 21fc82b |
| Stall: a founding seated disks whose IDs were not yet synced | seed 4485 | 9ceed98 |
| Stall: waiting for an epoch whose only holder was wiped | seed 23494 | 002789b |
| A lagging site's version was refused before it was a whole window of edits behind | the first run with that check (5 of 400 seeds) | da14ce7 |
| A disk given up by an override, from sites that had met under fast clocks, stopped the *survivors* when it came back | reading, then a story | 187e57c |
| **An acknowledged edit was lost.** A promise said "C was never sent y", the meeting voided y, and meanwhile C fetched it, witnessed it and showed it | reading, then a story | b3d6e8a |
| A 409, and then the edit was applied: the epoch that voided it was half installed, and lost | seeds 798, 1593, 2196 | edd35c2 |
| **The pool was overspent.** A settlement freed its hold's tokens, they were spent at once, and the settlement was voided: the hold came back | reading, then a story | b90067b |
| A 409 for the retry of an acknowledged edit, at a site that had missed the meeting that kept both contents | seed 2685 | 0a9aca5 |
| Slow, not stuck: a backfill in tiny pieces took over 30 s, one log after another. It now fetches the three side by side | seed 2677 | 394c634 |

Seeds are as of the commit before each fix; any change to the code reshuffles them, which is why bugs become stories.

The four before the last are all about ID clashes, which the design's model left out. Clashes were at first 1% of the acts in 3 of 10 seeds with faults, and none of the four showed.
Some seeds now have 10%, which found the two 409s. The two worst were found by asking what a promise or a void takes for granted, and we have not seen a seed find either. Random runs are not enough here.

## Mutants

The production code has no switches. A mutant is a substitution in its source, built with `go test -overlay`; `make test` checks that each still matches.
The first 26 are the design model's weakenings, under its names (and `oldvotes`). Its `nopause` is now the rule, within the limits that the `carry-on` mutants test; `oldrefund` has no counterpart, since a refund changes the same book that an epoch splits.

68 of 72 break a promise in front of the oracle. A story in brackets only comes out differently. Seeds were tried up to 100 for a mutant that a story had killed, and otherwise up to 2,000.
The table is from 7cd22e5. At 051e6ba, 86 of 89 break a promise; the other three are `alltails`, `bug-unsynced-disk-id` and `bug-unsound-donor`, explained below.
At a8b4760 it is 92 of 96: those three, and `bug-early-409`, whose story has rotted. That mutant now only changes another story's transcript, and 32 variants of the waits did not set its case up again.
No wait could: the site that must not refuse got the rival only with the new epoch, and so had not applied it. Printing what that site knew showed this at once. The story now hands it the rival first, and catches its mutant again.
Three stories had rotted again by 051e6ba, and their mutants survived until each got a variant that sets its case up.

| without | story | first seed |
| --- | --- | --- |
| nowitness | bug-lost-ballot and 12 more | 2 |
| nopromise | promise-stops-witnessing and 1 more | 23 |
| notail | old-tail and 2 more | 2 |
| alltails | **survives** |  |
| twodisks | two-disks and 9 more | 2 |
| oldvotes | two-disks and 5 more | 10 |
| keeptail | old-tail | 10 |
| trustdisk | restart-needs-both and 7 more | 4 |
| anypair | restart-needs-both and 9 more | 7 |
| noseats | zombie-pair and 4 more | 26 |
| nofence | zombie-trio and 2 more | 26 |
| noseatage | seat-without-install |  |
| nocas | (late-prepare) | 237 |
| cachedcards | cached-card |  |
| anyprocess |  | 71 |
| nopledge | pledge and 1 more |  |
| onestepretire | half-retirement |  |
| lateunretire | half-return |  |
| nostamp | old-retirement |  |
| noinherit | retirement-renewed |  |
| probeanyone | restart-needs-both and 1 more | 11 |
| probenoowntail | probe |  |
| probenopeertail | probe |  |
| todayonly | tomorrow and 6 more | 2 |
| oldtransfer | bug-voided-settlement and 3 more | 2 |
| bothrefund | old-refund and 2 more | 1 |
| witness-before-sync | witness and 4 more | 2 |
| acknowledge-before-own-sync | witness and 1 more | 29 |
| promise-before-sync | backfill and 55 more | 1 |
| install-before-sync | backfill and 55 more | 1 |
| pledge-before-sync | pledge and 5 more | 1 |
| checkpoint-before-sync | checkpoint | 13 |
| two-lost-disks-meet | two-blank-disks |  |
| found-twice | three-blank-disks |  |
| strangers-meet | foreign-disk |  |
| abandoned-disk-joins | override |  |
| carry-on-all-logs | promise-stops-witnessing | 23 |
| carry-on-after-two-promises | carry-on-once |  |
| carry-on-votes-unreported | carry-on-clash |  |
| draft-whole-quota | draft-near-the-quota |  |
| draft-on-any-base | draft-other-base |  |
| draft-lands-on-any-base | draft-other-base |  |
| draft-is-stable-at-once |  | 7 |
| horizon-on-one-promise |  | 2 |
| promise-binds-once-applied |  | 13 |
| joiner-ignores-horizon |  | 2 |
| window-ignores-time | too-old | 6 |
| trim-applied |  | 1 |
| snapshot-drops-own-tail |  | 17 |
| snapshot-goes-back | snapshot-concurrent |  |
| witness-a-clash | clash and 6 more | 8 |
| void-nothing | clash and 5 more | 8 |
| void-what-may-be-shown | clash-lost-site and 1 more |  |
| ids-without-backfill | backfill | 53 |
| ledger-without-backfill | backfill |  |
| no-refund | old-refund and 2 more | 1 |
| ignore-seen | bug-seen-is-committed and 4 more | 1 |
| debit-once-applied | (bug-voided-settlement) | 2 |
| unsigned-versions | too-old |  |
| 404-while-stale |  | 9 |
| one-clock-opens-a-day | fast-clock | 29 |
| bug-seen-not-committed | bug-seen-is-committed |  |
| bug-unsound-donor | (bug-unsound-donor) |  |
| bug-unsynced-disk-id | (bug-founding-crash) |  |
| bug-hole-in-log |  | 8 |
| bug-highest-epoch | bug-lost-ballot |  |
| bug-early-mark |  | 41 |
| bug-sent-after-promise | bug-sent-after-promise |  |
| bug-early-409 | bug-early-409 |  |
| bug-voided-settlement | bug-voided-settlement |  |
| bug-stale-409 | bug-stale-409 |  |
| bug-low-override | override-later-history |  |

- `alltails` is redundant here: promises carry vectors, and entries come only from the highest epoch, so a longer start just cannot be installed. `keeptail` is the live form of that mistake.
- `snapshot-goes-back` long survived, and we took it for redundant. It is not: a late snapshot can be ahead in one log and behind in another. The newer mutants are in [the check of freshness](../measurements/fresh-model.md).
- `bug-unsynced-disk-id` needs a rarer crash than 2,000 seeds gave. `bug-unsound-donor` only slows a backfill, and since the logs are fetched side by side no seed is slow enough to fail. Their stories' transcripts still catch both.

**What the first table taught.** Ten of the first 62 mutants survived 600 seeds and all the stories, and four more that skip a sync only changed a transcript. The second replica on the disk came from that,
and so did the stories `cached-card` and `seat-without-install`, which replay the model's own counterexamples: it needed 759,000 random runs to find the first three times.
Stories also rot. When ballots began to follow the middle clock, two stories that skewed one clock still passed and no longer set up their case. Only the mutants showed it, so run them after any change to meetings.
`bug-early-409` rotted too: its edit was now relayed to the lost site, so no meeting voided it, and a later fix hid the rest. It kills its mutant again.

Seeds 1 to 12,000 pass at 394c634, and 500,001 to 515,000 at 88268b1.
