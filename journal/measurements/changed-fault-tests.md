# Fault tests that changed after 0.1

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

A fault test may be replaced only if it was wrong or its mechanism is gone, and only by one that is as strict. Someone who wrote none of the changes read them against 834a5a7.

We compared the lists of tests, scenarios and mutants, read the differences, and ran the old scripts on the new code, where none broke a promise.
We also ran every mutant against the scenarios, and compared with 0.1. That found what reading did not: scenarios that still passed but no longer set up their case.

## Weaker, and mended

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| `TestShardsTakeTurnsToEvict` | Removed. | Documents were rewritten. | The mechanism was lost, not replaced: all shards wanted a checkpoint at one tick again ([the stall that this once caused](../decisions/scale-tail.md)). Both are back. We did not measure the stall again. |
| The liveness check | It judged the shard's freshness, but readers are now told their document's. | A text can lag behind its shard. | It now takes the older of the two. |
| `large-edit` | It also drops chunks. | Patches are fetched as chunks. | The change is right, but nothing in the scenarios noticed `expire-recorded-payload` any more. `large-edit-waits-for-its-commit` kills it. |
| `successor-is-late` | Nothing. | | `successor-over-a-gap` only changed the order of two answers. The scenario now shows the successor's state. |
| The oracle's `opened` | The day may go back. | [Two wrong clocks](../decisions/pool-clocks.md). | Two clocks that were wrong at different times excused a rewind. Now they must be wrong together. |
| Quick jobs | They took at most 50 ms twice over, where every job took 100. | Most were inline before, but not all. | Half of the random seeds allow 100 ms again. |
| The editor's simulation | A new oracle; versions were forgotten half as often, and later. | [The editor no longer guesses](../decisions/editor-identity.md). | The oracle is stricter about deletions. The old workload runs again, as a further test. |
| The tests of a writer's numbers | Removed. | IDs are rows on disk. | The edge values had no successor. `TestNoUsedNumberIsNewAfterASnapshot` has them. |

## As strict, or without a mechanism to test

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| `backfill` | Old IDs are refused only while no site answers about them. | A site can ask another. | The old refusals are still checked, and the answers too. |
| `snapshot-overtaken` | C stays at the older text. | A snapshot no longer carries its texts. | Going back would still show. It notices every mutant that it did. |
| `late-prepare`, `speculative-copy-and-rival`, `bug-lost-ballot`, `registration-without-install` | They say who proposes first. | [One rule for a view change](../decisions/one-view-change-rule.md). | The same expected answers. They notice the same mutants. |
| `bug-reregistered-voter`, `conflict-during-move-votes-only`, `return-amid-conflicts` | The same answers, in another order. | The same. | The last no longer notices two mutants, which other scenarios kill. |
| The oracle's `news` | It counts applied edits, merged or not. | Merging is apart. | Stricter. |
| `covered`, and audits by date | Holds are excused by two fast clocks or a rewind. | A rewind ends a day. | Older seeds have one fast clock, and a rewind is checked as above. |
| The simulated disk | The node's own loop makes the commits. | [One loop](../decisions/node-loop.md). | It is the real code. The mutants that skip a sync still die. |
| Mutants | Moved with the code. | | None of the 124 was removed or newly called redundant. |
| Tests of stubs, kept images, the rate limit on heavy edits, `TestStreamedValue`, `TestSlowCopiesMakeNoSearchStale` | Removed. | Their mechanisms are gone. | Payloads, documents and the charge for time have tests of their own. |
| `FuzzAgainstRunes`, shared copies | An oracle of whole answers; no copy at all. | [Searching in place](../decisions/search-in-place.md). | Stricter. |
| The memory of headings | It builds the summaries first. | They stay with the text. | Not in 0.1. It does not bound a first search; `TestWeightCountsSummaries` covers what that keeps. |
| The browser's long absence | Changes are set aside, not merged. | The old test demanded a guess. | The same faults, and a reload. |
| `TestGate`; a late repeat of a reservation | The day goes back; the repeat is refused. | Both demanded behaviour that was reported as a fault. | One slow clock still moves nothing. |
| The text's random histories | Malformed edits and archives are added; a name may be stored twice. | [The archive](../decisions/text-archive.md). | The same seeds and model. |
| `verify`: `hold`, `early-day`, `slow-revocation` | Allowances for two fast clocks, and for a revocation sent to a cut-off site. | [New faults](../decisions/extended-faults.md). | Each applies only to a fault that 0.1 did not draw. |
| `TestWatcherThatDoesNotReadIsDropped`; `-parallel 12` | Both encodings; fewer clusters at once. | Compression; file descriptors. | No limit or workload changed. |

## Still a little weaker

- The tests of a neighbour's restart and of warming links now stop at an interface. No small test covers the adapters behind it.
- `successor-across-an-override`, `successor-over-a-gap` and `snapshot-goes-back` broke a promise in their scenarios. Now they only change what those print, which still fails the test.
- No forged image has an archive.
- In scenarios and the liveness check, quick jobs take no time. With all of them as slow as other jobs, which is harsher than 0.1, seed 295 of 1,500 stalled two healthy sites for 2.8 s.

## Changed after that reading

A second reader, who wrote none of the changes, read 91595df and everything from 564a74f to 789671e. No existing scenario changed.

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| `TestSecureCluster`'s intruder | It has a setting of its own. | A node ignores settings that it does not know. | As strict. The same four kinds of papers, and only the genuine ones may get an answer. |
| `TestLaterDaysTokensAreNotTakenEarly` | The give excepts its own date. | Every real give does. The old one, made by hand, now rightly draws a claim too. | As strict. The assertion is the same. |
| `TestASlowDocumentLeavesTheLoopAndItsAuthorPays` | The documents have 1.2 MB, not five letters. Two slow merges, not one, come before the heavy jobs. | One slow merge may only have been interrupted, and a light document is never heavy. | Looser, as the rule is. Still only one slow merge runs on the loop, and the author still pays. Nothing tests a light document whose merges really are slow. |
| `TestARangeAlwaysEqualsTheOracles` | No watcher lends itself to a round. | Rounds are gone. | As strict. The same random draws and oracle. |
| The tests of `eager` and of rounds | Removed. | Each watcher's own goroutine writes to it. | Their mechanisms are gone. |
| The purge of an idle document | It may take nine days, not eight. The case of one clock is gone. | [No wall clock is asked](../decisions/documents-apart.md#purging-idle-documents). | Stricter about a purge that is early (seven days less an hour, not six), and it adds daily restarts. A day looser about one that is late, even without restarts. |
| `TestAJumpOfEveryClockStillLeavesTwoMinutes` | Replaced by `TestTheTimeBetweenTwoSessionsDoesNotAgeAVersion`. | The same. | Its mechanism is gone. The successor covers the one jump that is left. |
| 413 and 503 | No expected 413 became a 503. The service's tests set `WindowEdits`. | A flood's weight passes. | As strict. Pastes must still get 413. |
| `TestSeedsThatOnceFailed` | Payload seed 567 gave way to 8348. | The simulator's timing changed. | Stricter. We ran both: both pass, and only 8348 fails with `bug-write-after-install`. |
| The mutant `bug-lagging-text-after-start` | Removed. | The simulator never killed it. | We applied it by hand, and `TestAReplicaThatBeginsToServeShowsAllThatItHasApplied` failed. The simulator still cannot reach that bug. |
| The tests of the API's limiters and of the feed's slots | Renamed. | Ordinary words. | No limit or workload changed. |

The same reader tried two variants of the scenario `override-lost-cause` at 789671e.

- **An override with two survivors lost an acknowledged edit.** One held the edit and the other its cause, and their fetches were delayed. Each promised only what it could apply alone, so the new view left the edit out. Before 0302143 it was kept.
- **Two old disks stall the shard**, as they did before, if the third holds an edit whose cause they forgot. They form an ordinary view that starts with that edit, and an override does not help.

## Tokens that their giver forgot

We also read [putting tokens back](../decisions/backups.md) for promise 4. It cannot make tokens: it takes them from the account's own quota, and they are taken again only up to the giver's counter.

It missed the override, though it claimed to cover it. The surviving node goes on running, and its board kept the gives that only the lost sites had applied.
`TestTokensWhoseGiveWasOverriddenAreReturned` showed 900 tokens too many. The first report of a shard's new view now lowers that shard's counters, and reports of older views are not counted.
With a panic put where a counter goes down, the pool's tests and 400 simulator seeds passed, so we saw no other fault lower one.
The limits that [backups](../decisions/backups.md#what-remains) lists apply after an override too.

## Changed with reviewing, spend, Word files and erasing

A second reader, who wrote none of the changes, read every test that changed from 56f893d to aa806f3, and three earlier commits that nobody had read.
For each moved mutant we built it and saw what noticed. Again that found more than reading did.
We also ran every mutant against the scenarios. No mutant that a scenario noticed at 56f893d goes unnoticed now, although replicas now sleep.

### Weaker, and mended

| test | what changed | verdict |
| --- | --- | --- |
| The simulator's audit | A model call's payment covers a cheaper rival that was kept under its ID (seed 30000002545). | That much is the contract: an ID is charged once, at the larger cost. But beside a *dearer* rival it also allowed two rows under the one ID. Now it does not. |
| `TestSeedsThatOnceFailed` | Nothing, but the simulator's timing moved. | Two of its four seeds stopped reaching their bugs, and a third had stopped before 56f893d. `bug-fenced-by-a-failed-view-change` now has a test in `view`, and one in `pool` already kills `bug-unclaimed-advance`. `make mutants` now asks a mutant's own package before it says that it survives. For `bug-write-after-install`, see below. |
| `successor-of-a-later-view` | Nothing. | No scenario noticed it, at 56f893d either. `TestALearnerDoesNotSucceedToAViewThatItHasNotEntered` does. |
| A planted bug of `verify calls` | "A debt needs no quota" gave way to "a debt is not taken from the quota". | The new one is a fair test of the rule, but nothing was left to try the old one. It is now the mutant `debt-needs-no-quota`, which the first seed of model calls kills. |
| The random export of Word files | It ignores newlines when there are tracked changes. | It had always ignored them, and digits too, so the change was stricter. But an export could lose a paragraph's end unseen. Now it may only add them. |

### As strict

| test | what changed | verdict |
| --- | --- | --- |
| `verify calls` | It reads the bill last. Its limit is halved. | Stricter on both counts: a late call can no longer be billed unseen, and more days end near the limit. The judge's rules are the same, and one more, and it still finds all nine planted bugs. |
| `successor-is-late` | Two answers swapped places. | They are the same answers, from two sites. It still notices `successor-over-a-gap`. |
| `404-while-stale`, `skip-missing-payload`, `install-without-payloads`, `erase-snapshot-without-tombstones` | Moved with the code. | Each takes out the same rule, and breaks a promise in a seed that `make test` runs. Only a pinned seed killed `install-without-payloads`, so that may not last. |
| `install-without-texts`, `trim-without-texts` | The same. | The same scenarios notice them as at 56f893d, by what they print. |
| The simulator's budgets | At most three changes in a run. | Stricter, since the oracle could not tell which limit held. |
| The simulator's other oracles | Exceptions for debts, and for documents that are erased. | Each applies only to seeds that did not exist. Those with model calls do not check that the whole pool can be spent. |
| The text's random histories | Pins and conflicts are added, which changes each seed's draws. Rivals have different authors. | The same number of seeds, against a model that says more. An author no longer overlaps with themselves, as the contract has it. |
| `TestDecodeReadsFormat1` | An image of 0.1 has no passages marked as overlapping. | That is a change of behaviour. The marks lasted only while their versions did, and now come from conflicts, which 0.1 did not keep. |
| The check that every route is tried against every credential | Moved to `permissions_test.go`. | The same check. |
| The browser's tests, and those of undo | Ported to the new editor. | The same faults, keys and expected texts. Undo has the same 500 seeds and rule, and a further test. The page's policy has no nonce now, and admits less. |
| ef9b509 | The pool's tests follow a new result of `Gate.Wall`. | The same assertions, and one more test. |
| b0e5a55 | A new scenario. | It notices the bug, which is now the mutant `bug-proposal-on-an-old-answer`. |
| cf46099 | `bug-override-without-causes` became `bug-start-without-causes`. | The old rule is gone. The new mutant, and `bug-committed-without-causes`, each break a promise in two scenarios. |
| `two-old-disks-lost-cause` | New. It excuses the loss of two acknowledged edits. | Fair: both disks that held the first went back in time, and the second cannot be applied without it. Only those two are excused, and the shard must recover. Unlike an override, though, it needs no operator, so nobody is asked before they go. |

### Still weaker

- **`bug-write-after-install` survives.** 90 variants of a scenario never reached it. Nor did 3,000 seeds of large edits, even with a panic at the wrong write. It needs a site that takes itself for active in an old view, and puts off a write in the very turn in which it installs a snapshot.
- **Two limits of memory were loosened to fit conflicts.** A cold history must save a third of a document's weight, not half, and the flood's document has 6 MB, not 3. The assertions are otherwise the same, but the cost is real: see [conflicts](../decisions/conflicts.md).

### Changed by that reader, and not yet read by another

| test | what changed | why |
| --- | --- | --- |
| The bench's tests of splits, of a wiped site and of spending the pool | They run without the race detector. | Their own process makes the load and carries the links. Starved, it took all links down at once, and an edit was never answered. The nodes never had the detector. |
| `TestPlantedBugsInTheAgentsTools` | A round begins afresh if the model says that every word which its bug left has since been deleted. | Then the final text is right, and there is no lost edit to find. On two cores that failed 3 runs of 27. The same finding is still demanded. |
| `TestScenariosPlayToTheEnd` | `streams` tries a model call again after a 503. Ageing by fewer than 90,000 edits has fewer in flight. | An edit is tried again too. `day` opened 9,000 connections for 3,333 edits, and on two cores they timed out. |

## Changed while the bugs were fixed

A reader who wrote none of the changes went through the 25 test files that had lost lines since f9f5be0, and called these eased or doubtful.

| test | what changed | verdict |
| --- | --- | --- |
| `TestAcknowledgementNeedsDisksAtTwoSites`, `TestRunningNeighbourSpeaksForItsSite` | They had one node of a group confirm a revocation for its whole site. | They were wrong. Its neighbour and the third site could then commit edits without the record ([security-3](../bugs/0.2/security-3.md)). Each now demands a refusal with the same nodes away. |
| `TestStartingNodesSpeakForTheirSiteOnlyAllTogether` | It had a list be complete on the word of one starting node that held the record. | It was wrong: that node's disk may be the bad one. It demands the wait there, and completeness once both are back. The two nodes that miss the record are now drained. |
| The scenarios `vouch` and `vouch-by-a-successor` | Their faults follow the new rule for votes, and each had lost its fresh read at A. | Eased. The reads are back, and pass. |
| The scenario `handoff-state-of-a-later-view` | Removed. | It needed a site to show an edit on its own vote, which [none does now](../bugs/0.2/replication-9.md). Its mutant, `handoff-state-of-any-view`, fails `TestAConflictKeepsEveryCopyThatNobodyCanAccountFor`. |
| The scenarios `bug-history-dated-by-a-slow-clock` and `wake-after-being-dropped` | They no longer notice their mutants, and the first expects six old changes [to expire](../bugs/0.2/late-load.md). | Those fail `TestHistoryIsDatedByTheFastestClock` and `TestASiteThatWakesDoesNotProposeOnAnAnswerFromBeforeItWasDropped`. |
| Three cases of a damaged large value | They demanded that the whole store be set aside. | That was the bug. `TestADamagedLargeValueCostsOnlyItself` has the same three, and demands the report, the refused read and the refused backup. |
| `steer` in the pool's model | A date that a change of the limit skipped gets that limit when the pool adjusts it. | The model had excused such a date for good. `checkLastSet` now also holds every charge to the limit that was last set. |
| The judge's `stranded` | Another condition. | It reports all that it did, and also after a lowered limit and within the last tenth. |
| `make test` | Two packages start clusters at once, not three, and not beside the browser's tests. | No test's limits, faults or seeds changed, but the tests do share a less crowded machine than they did. |

A tester checked those verdicts, and built the three mutants. Of the 36 scenarios that have lost lines since f9f5be0, that check read only the ones named here.

## Changed since 68e4f4c5

An independent check, by someone who wrote none of these changes, read each fault test whose expectation had changed, or that was deleted. The verdicts are from reading, except where a test was added.

| test | what changed | as strict? |
| --- | --- | --- |
| `TestAnOldDiskBesideAnEmptyOneWaitsForTheThirdSite`, `two-restarted-voters` | They require a wait, and give an override. | For safety, stricter: the edit must still be there. They no longer ask for recovery with no operator, and cannot: [that run has a twin](../bugs/0.2/known-22.md) which loses an edit. |
| `TestOldDisksUnderFaults` | Two bad disks must wait, where they might wait or go on. | Stricter. |
| `two-old-disks-lost-edit`, `-lost-cause` | They wait before any promise. | Yes, with their twins `…-one-unknown`, which still reach the check of the promises. |
| `bug-reregistered-voter` | Two answers come in the other order. | Yes. They are the same answers. |
| `TestRestartOfEverythingWaitsForTheNodeThatHasTheData` | `PowerOff` for `Kill` | Yes. That is the state which a kill used to leave, and the kill has a new test. |
| `TestStatusNamesTheNodeThatWritesWaitFor` | the same | Yes, but nothing tested the kill. **Added** `TestACrashBesideAPausedNodeNeedsNoOperator`. |
| `TestALearnersTimeDoesNotCountAsItsSitesRestart` | deleted | Yes. It guarded the clock of a 15 s exception that is gone. |
| `TestALostSnapshotIsSentAgainInTime`, `TestSixLostSnapshotsLeaveNoLongerWait` | The link holds the snapshot. | Stricter: they fail if it was not lost. The 3 s stand. |
| `TestALongLedgerIsStillAddedUpWhole` | deleted | Nearly. Spend no longer reads the rows, and `TestTheSumsAreThoseOfTheRowsAndDoNotGrowWithThem` checks that the sums are whole. It also checked that a document's spend leaves out the rest of its shard. **Added** `TestADocumentsSpendLeavesOutTheRestOfItsShard`. |
| `TestACrowdOfConnectionsKeepsToTheBudgetAndShutsNobodyOut` | It replaces a test that was expected to fail. | It has the same crowd and limit, and six more crowds. But a node that died early would have passed, since failed dials are only logged. **Added** a newcomer after the crowd. |
| the empty revert of `override-new-2` | It sends a `base`, and lost its mark. | **No.** The contract's revert has no `base`, and is not fixed. **Restored** the old test, its mark and its known issue. |
| `TestASearchForRivalsCountsTowardsTheNextImage` | deleted | Its search is gone too. |
| the mutants of `old_disks.go` | They follow the code. | Yes, and there is one more. |

### What no build can fix

| line | verdict |
| --- | --- |
| `known-22` | Sound. The twin run has one bad disk or none, and the contract says that it needs no operator. A full restore also loses edits, even when the seals show it, but that is a choice. |
| `known-38` | Sound. No message leaves the site, and it must serve the read. |
| `override-new-1` | Sound where neither records nor history were copied. Where history was, a build could remake some rows. |
| `known-40` | Sound as a dilemma, though no fact is missing: a build could erase in time, and risk the last copy. Keeping it is the choice that can be undone. |
| `known-32` | Sound for a text that is not on the disk. **Not** for a node that has restarted: the argument is that its disk may be old, and a seal can now prove otherwise. The bound on memory is a choice too. |
| `known-8` | Sound only once the history has expired. Until then the history can tell, as [its own entry](../bugs/0.2/known-8.md) says. |
| `known-18` | Likewise, but the reason not to ask the history is good: converged sites would give different places. |
