# The simulator before 0.2

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

Reviewing, erasing, history and model calls had each been through the [simulator](../decisions/simulator.md), but only for some thousands of seeds each, and not on one build.
So we ran every kind of seed on separate machines. Ten of the first 210,000 failed, for five reasons. Four were faults of the code, and one of a test.

## What failed

Seeds are as of c0fb27c. Any change to the timing reshuffles them, so each fault now has a scenario or a unit test, and a mutant that puts it back.

**A returning site dropped every snapshot** (`TestSeeds` 2004215, 2148330 and 125002021514). A receiver gives up a snapshot whose donor cannot recover all that it leaves out.
A donor reported as recoverable what its log recorded as committed, and a log records that only with its next entry. In a shard that had fallen idle there was no next entry,
so the donor sent 298 snapshots in 30 seconds, and the third site never rejoined. Any edit would have ended the wait. A replica now counts its checkpoint too, which holds only committed entries and is on its disk (a7a3eaf).

Our first six scenarios for this passed without the fix. An entry that a view's opening commits is not yet stable, and the entry that makes it stable also records the commit.
The exception is a view that another site has just *joined*, since a joiner counts as having seen the whole start. `bug-idle-donor` sets that up.

**An edit got 404 and was then charged** (`TestErasingUnderFaults` 2100259, 2041349 and 2100549). It had been sent as a speculative entry. Its site gave up that view change, tried the request afresh, and found the document erased.
But another site held the entry, and the next view kept it. A request whose entry has been taken back now gets no refusal that news could overturn until its site can write again (d60eeb1).
By then the site has installed a later view and applied its start, so the entry is either applied or gone for good. The test is `TestARecalledEditIsNotRefusedWhileTheNextViewMayKeepItsEntry`.

**A slow clock expired new history** (`TestHistoryUnderFaults` 2120437 and 2120492). Edits were dated by the middle of three clocks, or the earlier of two, which is right for holds.
So while one site was away, one slow clock made new edits look old, and they were deleted as soon as that clock was put right. History is now dated by the fastest clock that the site has heard (87f50b1), and still expired by the middle one.
The price is that a fast clock keeps history for longer. The scenario is `bug-history-dated-by-a-slow-clock`.

**The day went back though no two clocks were wrong together** (`TestSeeds` 250002021097). B's clock was slow, and was put right before A's became slow.
The gate turns the day back only if each of two slow clocks has been read since the other was first heard. But it noted that first time only after two seconds of silence, which it counted from the zero instant.
In a process under two seconds old, every clock therefore seemed to have been heard from the start. A real node's instants begin at 24 hours, so only simulated nodes could do this. The gate no longer depends on that (5e7841f).

**A move that was not needless** (`TestNodeGroupsUnderFaults` 2100033). Here the test was wrong. A node had been cut off for four seconds, and the cut ended at 20.097 s. At 20.100 s the test found the cluster at rest.
At 20.3 s a neighbour took over shards that both other sites had been missing for 2.3 s, as it should. The test then cut a link between sites, and blamed that for the shards' return.
It now waits for rest a second time, after every site has acknowledged an edit, and within the same 30 seconds (a9af8d1). No check or limit was removed, and a seed that is already at rest runs as before.

## How many seeds

No seed was run twice, and only finished batches are counted. About a third of the seeds are plain ones, and the rest are of the special kinds. After c0fb27c, erasing, reviewing and history had three times their usual share.

| commit | seeds | failed |
| --- | --- | --- |
| c0fb27c | 210,000 | 10, above |
| 87f50b1, with the first three fixes | 105,185 | none |
| e440841, with all five | 97,660 | none |
| a683c91 | 102,559 | none |
| 5f69487 | 144,697 | none |
| 11634b0, after a late change to the loading of texts | 28,434 | none |
| in all | 688,535 | 10 |

We had meant to run a million, and ran out of time. Many small batches also complained that none of their 25 or 50 history seeds had expired an entry, and a few that no seed had emptied the pool.
Those complaints are about coverage, and break no promise. But they show that expiry is seldom reached.

**`make liveness`** ran 6,000 seeds at 87f50b1, which passed, and 24,000 at 5f69487. One of those failed, and is not fixed: in `TestHealthySitesStayFresh` 56005350 a healthy site was stale for over 0.95 s.
It had ID conflicts beside a slow site, and took several view changes. That is the [known limit](../decisions/one-view-change-rule.md), at the rate that was known. We read its trace and went no deeper.

**`make model`** ran whole at 87f50b1, and passed in 382 s on 8 cores.

## Mutants

All 209 ran at a683c91, with `-mutants 100`, and the 13 that survived ran again with 500. `make mutants` gives 2,000, which we had no time for.
The kinds of seed run one after another, so a mutant that only reviewing could catch first sat through all the plain seeds. It now meets a few of each kind before it meets many.

| | mutants |
| --- | --- |
| break a promise in a scenario or a seed | 177 |
| only change a scenario's transcript | 15 |
| are caught only by their own package's tests | 9 |
| is known to be redundant | 1 |
| **survive** | 7 |

The survivors are `bug-early-409`, `bug-seen-not-committed`, `bug-write-after-install`, `snapshot-drops-own-tail`, `erase-behind-own-hold`, `erase-waits-for-deleted-payload` and `review-fresh-without-own-decisions`.
The first two have scenarios that no longer set up their case, and the third a kept seed that no longer reaches it. So `make mutants` may well fail, and nothing in these runs would notice the loss of those seven rules. Each now has a test in its own package, which fails with that mutant, and which `make mutants` falls back on.
