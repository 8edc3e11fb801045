# Fault tests that changed after 0.1

A fault test may be replaced only if it was wrong or its mechanism is gone, and only by one that is as strict. Someone who wrote none of the changes read them against 834a5a7.

We compared the lists of tests, scenarios and mutants, read the differences, and ran the old scripts on the new code, where none broke a promise.
We also ran every mutant against the scenarios, and compared with 0.1. That found what reading did not: scenarios that still passed but no longer set up their case.

## Weaker, and mended

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| `TestShardsTakeTurnsToEvict` | Removed. | Documents were rewritten. | The mechanism was lost, not replaced: all shards wanted a checkpoint at one tick again ([the stall that this once caused](scale-tail.md)). Both are back. We did not measure the stall again. |
| The liveness check | It judged the shard's freshness, but readers are now told their document's. | A text can lag behind its shard. | It now takes the older of the two. |
| `large-edit` | It also drops chunks. | Patches are fetched as chunks. | The change is right, but nothing in the scenarios noticed `expire-recorded-payload` any more. `large-edit-waits-for-its-commit` kills it. |
| `successor-is-late` | Nothing. | | `successor-over-a-gap` only changed the order of two answers. The scenario now shows the successor's state. |
| The oracle's `opened` | The day may go back. | [Two wrong clocks](pool-clocks.md). | Two clocks that were wrong at different times excused a rewind. Now they must be wrong together. |
| Quick jobs | They took at most 50 ms twice over, where every job took 100. | Most were inline before, but not all. | Half of the random seeds allow 100 ms again. |
| The editor's simulation | A new oracle; versions were forgotten half as often, and later. | [The editor no longer guesses](editor-identity.md). | The oracle is stricter about deletions. The old workload runs again, as a further test. |
| The tests of a writer's numbers | Removed. | IDs are rows on disk. | The edge values had no successor. `TestNoUsedNumberIsNewAfterASnapshot` has them. |

## As strict, or without a mechanism to test

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| `backfill` | Old IDs are refused only while no site answers about them. | A site can ask another. | The old refusals are still checked, and the answers too. |
| `snapshot-overtaken` | C stays at the older text. | A snapshot no longer carries its texts. | Going back would still show. It notices every mutant that it did. |
| `late-prepare`, `speculative-copy-and-rival`, `bug-lost-ballot`, `registration-without-install` | They say who proposes first. | [One rule for a view change](one-view-change-rule.md). | The same expected answers. They notice the same mutants. |
| `bug-reregistered-voter`, `conflict-during-move-votes-only`, `return-amid-conflicts` | The same answers, in another order. | The same. | The last no longer notices two mutants, which other scenarios kill. |
| The oracle's `news` | It counts applied edits, merged or not. | Merging is apart. | Stricter. |
| `covered`, and audits by date | Holds are excused by two fast clocks or a rewind. | A rewind ends a day. | Older seeds have one fast clock, and a rewind is checked as above. |
| The simulated disk | The node's own loop makes the commits. | [One loop](node-loop.md). | It is the real code. The mutants that skip a sync still die. |
| Mutants | Moved with the code. | | None of the 124 was removed or newly called redundant. |
| Tests of stubs, kept images, the rate limit on heavy edits, `TestStreamedValue`, `TestSlowCopiesMakeNoSearchStale` | Removed. | Their mechanisms are gone. | Payloads, documents and the charge for time have tests of their own. |
| `FuzzAgainstRunes`, shared copies | An oracle of whole answers; no copy at all. | [Searching in place](search-in-place.md). | Stricter. |
| The memory of headings | It builds the summaries first. | They stay with the text. | Not in 0.1. It does not bound a first search; `TestWeightCountsSummaries` covers what that keeps. |
| The browser's long absence | Changes are set aside, not merged. | The old test demanded a guess. | The same faults, and a reload. |
| `TestGate`; a late repeat of a reservation | The day goes back; the repeat is refused. | Both demanded behaviour that was reported as a fault. | One slow clock still moves nothing. |
| The text's random histories | Malformed edits and archives are added; a name may be stored twice. | [The archive](text-archive.md). | The same seeds and model. |
| `verify`: `hold`, `early-day`, `slow-revocation` | Allowances for two fast clocks, and for a revocation sent to a cut-off site. | [New faults](extended-faults.md). | Each applies only to a fault that 0.1 did not draw. |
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
| The purge of an idle document | It may take nine days, not eight. The case of one clock is gone. | [No wall clock is asked](documents-apart.md#purging-idle-documents). | Stricter about a purge that is early (seven days less an hour, not six), and it adds daily restarts. A day looser about one that is late, even without restarts. |
| `TestAJumpOfEveryClockStillLeavesTwoMinutes` | Replaced by `TestTheTimeBetweenTwoSessionsDoesNotAgeAVersion`. | The same. | Its mechanism is gone. The successor covers the one jump that is left. |
| 413 and 503 | No expected 413 became a 503. The service's tests set `WindowEdits`. | A flood's weight passes. | As strict. Pastes must still get 413. |
| `TestSeedsThatOnceFailed` | Payload seed 567 gave way to 8348. | The simulator's timing changed. | Stricter. We ran both: both pass, and only 8348 fails with `bug-write-after-install`. |
| The mutant `bug-lagging-text-after-start` | Removed. | The simulator never killed it. | We applied it by hand, and `TestAReplicaThatBeginsToServeShowsAllThatItHasApplied` failed. The simulator still cannot reach that bug. |
| The tests of the API's limiters and of the feed's slots | Renamed. | Ordinary words. | No limit or workload changed. |

The same reader tried two variants of the scenario `override-lost-cause` at 789671e.

- **An override with two survivors lost an acknowledged edit.** One held the edit and the other its cause, and their fetches were delayed. Each promised only what it could apply alone, so the new view left the edit out. Before 0302143 it was kept.
- **Two old disks stall the shard**, as they did before, if the third holds an edit whose cause they forgot. They form an ordinary view that starts with that edit, and an override does not help.

## Tokens that their giver forgot

We also read [putting tokens back](backups.md) for promise 4. It cannot make tokens: it takes them from the account's own quota, and they are taken again only up to the giver's counter.

It missed the override, though it claimed to cover it. The surviving node goes on running, and its board kept the gives that only the lost sites had applied.
`TestTokensWhoseGiveWasOverriddenAreReturned` showed 900 tokens too many. The first report of a shard's new view now lowers that shard's counters, and reports of older views are not counted.
With a panic put where a counter goes down, the pool's tests and 400 simulator seeds passed, so we saw no other fault lower one.
The limits that [backups](backups.md#what-remains) lists apply after an override too.
