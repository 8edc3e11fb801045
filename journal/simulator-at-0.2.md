# The simulator before 0.2

Reviewing, erasing, history and model calls had each been through the [simulator](simulator.md), but only for some thousands of seeds each, and not on one build.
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


