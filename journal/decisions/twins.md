# Twins for the tests that judge real time

Status: stands.

**The problem.** A test with a limit in seconds is a poor guard. `TestAFloodOfLargeWallsHoldsUpNoBystander` [passed by chance](../bugs/0.2/walls-flood-1.md) on idle cores,
and after [a later regression](../bugs/0.3.1/disks-7.md) it failed in one full run of three. Such tests have found real bugs, so they stay as they are.

**The decision.** Each has a twin, which judges the mechanism of its fix on virtual time or by counting work. [One table](../../internal/check/runner/twins.txt) has the pairs.

| option | verdict |
| --- | --- |
| Run the same tests on virtual time | Not possible yet: a node makes its own clock, links and disk. That would also cover the wiring, which twins miss. |
| A mark in each test that names its twin | Nobody could see at a glance what has none. |
| **One table, kept true by the runner's tests** | Chosen. |
| Demand an entry for every long test, since those get quiet cores by default | About half of them judge no time, and a new test would need an entry. Only tests that a rule gives quiet cores must be listed. We added the long tests that we found to judge time. |

## What had no twin

We read each test's entry in this journal, and took its fix out. Every twin below then failed. The slowest takes about a second, or eight under the race detector.

| fix | twin | without the fix |
| --- | --- | --- |
| A witness knows a repeated wall by its digest | `TestAWitnessDoesNotDecodeALargeWallThatItHas` | 2,082 allocations, for at most 100 |
| Cutoffs decode a wall once | `TestALargeWallIsNotDecodedAgainForItsCutoff` | 1,087, likewise |
| They index it only under those who have acted | `TestALargeWallIsNotIndexedUnderNamesThatHaveMadeNothing` | 1,000 names, for none |
| Few walls are under way | `TestOnlyAFewLargeWallsAreUnderWayAtOnce` | 27, for at most 6 |
| A donor answers a reminder for a small snapshot | the scenario `snapshot-is-lost-once` | no text after 1.1 s |
| A node that does no work is out of service | `TestANodeIsOutOfServiceWhileItsLoopOrItsDiskDoesNoWork` | it stays in service |
| The store checks a block before Pebble does | `TestADamagedBlockIsRefusedBeforePebbleSearchesIt` | Pebble's own error |
| A refused model call drops its request | `TestARefusedCallKeepsLittleMemoryWhileItsHoldIsCancelled` | 5.4 MB, for at most 0.3 |
| What lies around a root is joined once | `TestWhatLiesAroundARootIsJoinedInLinearWork` | 1,100 MB allocated, for at most 13 |
| An export gains at most 5,000 lists | `TestAnExportGainsOnlySoManyLists` | no refusal |
| Few pieces of a conflict are compared | `TestOnlyAFewPiecesAreSearchedForWithinEachOther` | 3,000 are |
| Replays have their own turns | `TestReplaysOfOldVersionsTakeNoTurnsFromLargeReads` | one queue |
| A naming takes three steps | `TestAVersionIsNamedInThreeSteps` | five, with nothing side by side |
| A repeated budget makes no new version | `TestABudgetThatIsSetAgainWaitsForNoSite` | it must be adopted anew |
| An expired hold hurries its keeper's drop | `TestAnExpiredHoldWaitsForItsKeeper` | nothing waits |
| A history ages only if an edit comes | `TestAHistoryAgesWhileItIsIndexedOnlyIfAnEditComes` | it ages in vain |
| A ledger begins within its request's deadline | `TestALedgerMustBeginWithinItsRequestsDeadline` | it is given none |

The scenario `legal-hold-beside-a-slow-site` is new too. Its fix was [a new design](settings.md), which cannot be taken out, so it has not been seen to fail.

Fifteen older twins were tried in the same way, and failed: those of the flood of walls, the reset during a return, the lost request and snapshot, the two tests of full memory, the crowd of connections, the slow import and the pause at midnight.
The table's other pairs rest on their journal entries, or on reading.

## Wrong guesses

- We took `snapshots-are-lost` for the whole twin of its tests. It passes if a donor ignores reminders, since a new attempt comes in time. Hence the second scenario.
- `TestSlowConnectionsNeitherPassTheShareNorShutOthersOut` did not fail without its fix: it hung. Its newcomer now has a deadline.
- The twin of the replays first ran on virtual time, and hung too. The queues are made before any test, so a wait in one does not let virtual time pass. It now only compares the queues, which is weak.

## Slow tests that stay slow

`TestAReservationMadeAfterMidnightHoldsTodaysTokens` tries twelve clusters in turn, in 198 s. Six at a time take 35 s, but all meet the same midnight. We compared both on a build that has the bug, on three cores of a crowded machine:

| clusters | tries that showed the bug | runs that missed it |
| --- | --- | --- |
| in turn | 4 of 12 | none of one |
| six at a time | 12 of 84 | one of seven |

The samples are small, but that is not plainly as strict, so they still try in turn.
The three parts of `TestNoEditIsChargedToADayThatEndedBeforeItWasSent` are no race. Each shows the bug either way, so they now run side by side, in 32 s for 65.

That build had to lack two things. With only the check of an overdue day taken out, **both tests pass**: a stale site also logs no edit, in case it has missed an erasure.
Their twin, `TestAReadingThatWaitedThroughMidnightPaysForNothing`, does fail, so it is the better guard of that check.

The others keep their length:

- The tests of memory under a flood, and of a purge, last as long as their workloads.
- `TestSlowBackupKeepsNoErasedText` judges the files after five minutes. An earlier look would not show that the text stays gone.
- The tries of `TestAHoldUnderACallsIDMintsNoTokens` and of the two tests of a retry's 429 aim at windows of milliseconds, and share one cluster's state.
- In `TestOneOfTwoContentsUnderAnIDIsAppliedBesideASlowSite` a pause of 1 s must not pass for the 1.2 s of a lost site, and other clusters beside it could make it so.

## Rules that matched nothing

A test now writes out every alternative of every rule in `rules.go`, and demands a test that it applies to. Two had none.
`TestAnOldSuggestionConflictsOnlyWithAnotherAuthorsEdits` had been renamed, and took four quiet cores that it does not need. The other named open bugs that have since been fixed.
