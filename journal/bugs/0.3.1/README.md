# The state of the bugs of 0.3

Status: a record, as of 624dc21e.

Every bug that is known in 8f8b22d4, or that was found while fixing it. Each has an entry in this folder, where a few related ones share a file. Files about earlier builds can have the same names.
The [known issues](../../../docs/known-issues/README.md) say what users can meet today.

Rank **A** loses confirmed data, answers wrongly, overspends or leaks. **B** crashes or hangs. **C** breaks another promise.

## What to do next, worst first

1. **A possible loss:** left-seal-1, seen only in the model.
2. **What is signed or sent:** counsel-1 to -9, turn-edges-1, papers-11 (K5), desk-14, turns-3, turns-9 and known-18.
3. **What our own fixes caused:** witness-1 to -3, halves-1, -2 and -6, rota-1 and lines-4. Find why `TestBatchesAndRangesWhileNodesFail` [can wait for an override](one-wipe-waits.md). **Rare faults:** rota-2, ledger-2, override-new-1, disks-8, disks-10, shift-3, halves-4, K41 and known-40.
4. **Time limits and memory:** stalls-4, stalls-6, lines-1, K30, K18, known-31, K45, K34, K35, K31, K39 and flood-1.
5. **Checks that are owed.** The arguments for disks-8, K40, K26, known-32 and turns-3. The changed tests of the last two sections. A tester for turn-edges-1, deals-7, papers-4, papers-9, K10, K13, known-8, known-31, override-new-3, shift-5, shift-6 and the last mends. A tester on real processes for dropped-again-1, aims-8 (does `HandOn` double an ID, or list ordinary typing?), turns-2, turns-6, turns-9 and K12. The rest of F9.
6. **The leads** at the end, and the tests that are still weaker: W9, W13, W15 and those named below.

late-attempt-1 and late-revocation-1 need a required `If-Match`, which the contract's requests lack. They stay in the known issues.

## How it was checked

Six independent testers took the core, the clients and the operator's tools, and made 57 new finds (`record`, `connectors`, `upkeep`, `story`, `office` and `rescue`).
One judged 330,000 requests under 333 faults against about 45 of the 136 promises. That load did not show groups-2, -4 or -5 on a build that has them, so it is no proof of their fixes.

Each group of fixes then had a new tester, who also read its changed tests: `copies`, `again`, `files`, `typing`, `stores`, `later`, `deals`, `rivals`, `papers`, and `loan` with `burst`. Many of their finds came from our fixes.
Three more testers then made 26 finds (`ledger`, `desk` and `shift`), two of which lost edits. Five testers of the next fixes made 37 (`turns`, `halves`, `lines`, `aims` and `witness`), many of them caused by those fixes. The mends of these have had no tester of their own.
A secure cluster was upgraded from 8f8b22d4 one node at a time under load, on three nodes and on six, with the same answers at every node.

They called these tests weaker, and they still are:

- `TestLargeMessageIsSpreadOverBulkConnections` no longer demands that a first paste leaves at once.

Another independent check read the arguments for "no bug", and the changed tests that nobody else had read. It found those as strict, but for three:

- Two cases of the gateway now expect a refusal after an opening event to be free. That is clients-1, and reasoning that shows nothing before such a refusal goes uncharged.
- A replaced test of the gateway had lost its check that the caller gets an error. That is put back.
- known-40's test now plants the erased text itself, so it shows only that the folder is kept.

**Of F9,** `make model` and `make word` ran on 0cc6daa1, and both fail: see [the last finds](#the-last-finds). `make mutants` was stopped unfinished, and `-double-faults`, `-roll`, `-stay` and `-hostile` were not run. Neither Word nor a real provider was tried.
The new rules for old copies, replaced processes and void changes were tested in the simulator and on real processes, but were not modelled first.

## What the fixes cost

Peak with TLS, for 30 s, in three alternate runs on a machine that ran nothing else.

| | 8f8b22d4 | 8006dd24 |
| --- | --- | --- |
| acknowledgement, p50 above the floor, ms | 2.58, 2.61, 2.44 | 3.37, 3.39, 2.95 |
| acknowledgement, p99 above the floor, ms | 5.80, 5.84, 5.62 | 6.99, 6.84, 5.85 |
| seen elsewhere, p99 above the floor, ms | 11.39, 11.54, 11.24 | 11.15, 11.20, 10.64 |
| the busiest node's cores | 1.09, 1.10, 1.05 | 1.17, 1.18, 1.06 |

On unlimited links of 120 ms, a first large paste takes 1.5 to 1.7 times as long, by a tester's runs on crowded cores. For bursts, see burst-1.
The new waits and refusals are the changelog's [upgrade steps](../../../CHANGELOG.md#upgrading).

## Copies, disks and node groups

| name | rank | state | tests | what holds |
| --- | --- | --- | --- | --- |
| groups-5 | A | fixed | TestANodeThatReturnsKeepsWhatOnlyOneOtherSiteHas, TestACopyThatMayBeOldIsUsedButWaitsForAnOverride, TestNodeGroupsOnNarrowLinesEraseNoCopyThatIsNeeded | An old copy is erased only once two sites are sound in a later view than it ever installed; until then it takes its shard back from a host that cannot join. |
| groups-4 | A | fixed | TestAHandoffBringsThePayloadsOfItsEntries | A successor fetches its payloads from its predecessor (not from a 0.3 predecessor, which lacks the call). |
| disks-1 (K19) | A | fixed | TestThreeCopiesThatTheirSealsShowToBeOldWaitForAnOverride | Three disks that their seals show to be old wait for an override, also when put back twice. |
| failover-race-1 | B | fixed | TestANodeThatReturnsKeepsWhatOnlyOneOtherSiteHas (neighbour restarts) | The old copy takes the shard back, whatever its host remembers. |
| groups-2 | A | fixed | TestANeighboursBarrierCoversEveryDocumentOfTheShard | A neighbour's barrier covers the whole shard. The script exits 0, and 1 on 0.3 (it is racy). |
| disks-8 (K23) | A | partly fixed | TestAHostThatWakesGivesItsOwnClientsNothingOlderThanItsSiteHasShown | A host that has stalled asks its neighbours before it reads. A host that cannot reach the neighbour is still excepted (protocol.md); that has a marked test. |
| wal-damage | A | fixed | TestOneBadByteInTheWALLosesNoCommitUnnoticedButTheLast | Each commit names one that was synced, so only damage to the very last sync reads as a torn end. |
| core-2 | B | fixed | TestAReplicaOnAFullDiskWritesNothingAndServesReads | Replicas write nothing while the disk is all but full. |
| upkeep-2 | A | fixed | TestAnOldCopyFromAnotherTimelineIsSetAside | An old copy from another timeline is set aside. |
| upkeep-9 | A | fixed | TestOnlyADonorOnTheSameTimelineIsBelievedThatADocumentIsErased | Another timeline's word of an erasure is ignored. |
| upkeep-8 | A | fixed | TestARestartedDiskKeepsTheEndOfItsLogsFromARestoreThatItTookNoPartIn | The unrecorded last commits are set aside too. |
| upkeep-7 | B | fixed | TestAShardThatWasGivenUpIsSetAsideIfEitherOtherSiteHasKeptRunning | One site that kept running is enough. |
| copies-1, -2, -3, -5, -6 | A to C | fixed | see journal/bugs/0.3.1/copies.md | Four needless waits that our fixes caused, and three old disks with only one seal. |
| copies-7 | C | partly fixed | | Our two mutants were rewritten (not built). The lost test is back in the tree, by another. |
| stores-1 | B | fixed | TestANodesOwnRecordsUseTheReserveButNotItsLastBytes (the rule alone) | Audit and policy writes are refused in a disk's last 8 MB. |
| stores-4 | C | fixed | TestAnUnusedCopyFromABackupIsSimplyErased | A plain restore of a node group sets nothing aside. |

**Changed tests**

- TestStrangersGetNothing: its hand-made hello now has a start time; with 0 it passed for a displaced process. Assertions unchanged. The lines of the mutants abandoned-disk-joins and seal-is-found-twice moved.
- TestAllThreeSitesGoOnFromCopiesThoughOneHasRunOnAnotherDiskSince demanded disks-1. Replaced by TestThreeCopiesThatTheirSealsShowToBeOldWaitForAnOverride (same text after the override).
- TestVersionsThatOldDisksGaveUp, TestADiskFromAGivenUpHistoryMovesNoShard: they copy all disks back by hand, and now lose the seals too (rebootOn); else they would wait, by disks-1. Expectations unchanged.
- TestOnlyAGenuineSealBesideItsOwnDiskIsFound: in the two PutBack cases the run between now installs no view. One that did work gives Old (new case).
- TestAnOldCopyGoesInTimeUnlessItMayBeTheLast: a sound neighbour alone no longer erases; it takes a second site, and later views. Stricter.
- Mutants whose source lines moved: restored-disks-are-unmarked, bug-unsynced-disk-id, erase-takes-late-payloads, two on votedForAll, two of the seal. Same meaning.

**Noticed and left**

- A shard too damaged to run is still erased once the other members are whole (it is the one bad disk).
- internal/check/model has one disk a site, so the new rules are checked in the simulator and on real processes, not in the model. They only add waits or keep copies.
- Not seen failing without their fix: the unit tests of copies-1, copies-5 and of the displaced process (they use new functions). `make mutants` and `make model` were not run.

## The page

| name | rank | state | tests | what holds now |
| --- | --- | --- | --- | --- |
| page-8 | A | fixed | unsent.test.ts, rounds.test.ts, web/test/simulation.test.ts (new law), web/test/sync.test.ts | Unsent typing that another's edit touches is preceded by a rival edit on the version she saw, so every site lists it. Different words give no conflict. No other client rebases. |
| screens-1 | A | fixed | pending.test.ts | Keys, pastes, compositions, comments and commands aimed at suggested words are refused with a notice; Backspace and Delete do not reach across them. |
| page-9 | A | fixed | unsent.test.ts | The note or hidden words move behind the new word and are on To check; a link without words is set aside. |
| page-13 | A | fixed | unsent.test.ts | Statements are in the draft at once, also behind a key that waits for structure. |
| page-18 | A | fixed | unsent.test.ts | Notes, wordings, links, hidden words and formatting are listed to place; also after a 400. |
| page-1, page-2, page-3, page-10 | A | fixed | built-on.test.ts, rounds.test.ts, web/test/undo.test.ts | Undo and redo decline, with a reason, a step that others have built on; earlier steps can still be undone. |
| page-12 | A | fixed | kept.test.ts, built-on.test.ts | A note removed by one and reworded by another is listed, in any order. |
| page-6 | A | fixed | suggested-moves.test.ts | Cut and copy in Suggest mode carry one's own suggested words. |
| page-11 | A | fixed | pending.test.ts | A key first takes in a finished composition. No real input method was tried. |
| page-4 | A | fixed | kept.test.ts | In the page, Original comes back with its structure (a second edit), or the page asks first. The API's settle is still words only. |
| screens-5 | A | fixed | rights.test.ts | Typing that may no longer be saved is set aside. |
| page-5, page-14, page-17, page-7 | C | fixed | suggested-moves.test.ts | A suggested move is one suggestion with its structure; typing over cells is one; redo works; no false conflict in a moved clause. |
| page-16 | C | fixed | kept.test.ts | A name that would lose a letter is refused. |
| screens-6 | C | fixed | kept.test.ts | Ctrl-Z puts the removed item back on the list, and the history has its words as the reason. |
| typing-1, -2, -3 (second tester) | A, A, C | fixed | pending.test.ts, built-on.test.ts | A drag from the edge of pending words is refused; part of a word does not return to a changed word; a refusal ends with its suggestion. In the journals of screens-1 and page-1. |
| screens-4, access-10 | C | fixed | rights.test.ts | The page clears when it may not be read; Sign out stops other tabs storing drafts. |
| smaller faults in screens | C | fixed | kept.test.ts | Place here says what it needs; the formatting card quotes its words. |
| typing-4, -5, -7, -8 (second tester) | A, A, C, C | fixed; -5 partly | unsent.test.ts, built-on.test.ts | A lost removal or formatting is set aside (typing-4.mjs times out, as it waits for "saved" although its verdict accepts that). A rival carries her words, unless they have a line end or go on from an edit in flight. A distant copy keeps its note. An undo with nothing left says so. |
| K12 | C | partly fixed | kept.test.ts (one marked K12) | A cut that is pasted after a reload is a move. The other parts are open, and the marked test shows the paste in another tab. |
| comment-notice | C | fixed | aimed.test.ts | After a reload, the notice for a comment's draft shows. |
| partial-draft | – | the test was wrong | drafts.test.ts | It now judges by the draft that the disk had. |

**Changed tests**

- web/test/sync.test.ts: "a rival's letters…" and "no edit starts before…" now expect the rival edit before the typing (they asserted page-8's behaviour). "after a 410…" is split: where the refused edit met a rival it is set aside (it was redone as "maywill", unlisted); the redo and its ID are tested with a rival elsewhere.
- web/test/simulation.test.ts: the sound network's tally now has `rivals`; a refused edit that has met another may start over; stand-in spaces get identities. New laws: conflicts, and no stand-in left.
- web/test/text.test.ts: only the calls changed (a declined step changes nothing).
- web/browser/undo.test.ts: "undo leaves a footnote in the clause that a colleague has moved" also expects the decline. In "undoing two lines over a footnote's words…" the undo now comes before the page hears the colleague, since afterwards it is declined.
- web/browser/laws.test.ts: **weaker when a step is declined.** Beside a colleague, undoing all must give the first text only if the page declined nothing; otherwise his letters must be there once and unchosen notes kept. A letter of his that her own work had deleted may then stay deleted. Alone it is as strict as before. Added, after the tester's objection: with a colleague's letters in untouched words, no undo or redo may be declined, and both must give the exact text. web/test/undo.test.ts holds the new laws, including "never declined".

**Noticed and left**

- page-8: if her first Backspace is in flight and her later ones delete characters that he deleted too, the conflict is listed but her wording keeps those ("603" for "60"). No version has her first edit and lacks his.
- page-8, typing-5: where the rival cannot carry her words (new paragraphs; typing that goes on from an edit in flight; typing over a changed selection, as in 0.3), they follow one round trip later. Until then the conflict lacks them, or has one space. A settlement made in that gap, if her line drops, does not cover them.
- Pending words cannot be commented on or edited in place; the page refuses.
- Backspace behind a picture's or hidden words' tag deletes the character before the tag.
- A lead not taken: offline Replace in unsaved bold.
- Faults and the new tests ran in Chromium only. rounds.test.ts has no Suggest mode, pending words or reverts (random.test.ts suggests).
- page-10 --control exited 2 once, on crowded cores, with its output not kept. Run again alone it exited 0.
- Go: sheet, structure/{operation,read,stored} and review ran whole; only the note tests of conformance's reverts and a few of docx ran (a wider run hit our own time limit). The simulator was not run after page-7 and page-12 changed internal/core.
- The tests for the second tester's finds were not run on the build before their fixes; the tester's scripts showed those.

## Leaks and unseen changes in Word files

Each script of these and its control exit 0. The tests are in internal/formats/docx unless named otherwise.

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| operator-1 | A | fixed | TestWhatWasHiddenOrSuggestedHereStaysOursThroughEveryWayIn | Hidden words in the text go out only if the imported file has them. |
| operator-4 | A | fixed, but for `firm-copy-1` (marked) | the same; TestTheHiddenWordsOfAnUnmarkedCopy... | The firm's copy says what it holds. A copy that 0.3 made without internal comments has no sign (a limit, in word.md). |
| disks-2 | A | fixed, but for `own-export-1` (marked) | the same; TestOurExportIsNoReplyEvenOnceItsSuggestionsAreRejected | The firm's copy, our export and our draft get 422. A default export that Word has resaved, and whose suggestions are all decided, still passes. |
| disks-3 | A | fixed, but for `embedded-1` (marked) | TestWhatOurDraftDoesNotShowLeavesByNoWay | One filter reads all that a turn or a default export writes of our draft. Embedded files and chart workbooks still go out (word.md). |
| screens-8 | A | fixed | api: TestReviewAcrossRealSites/own-import | `import` after `none` is 400, the comments become internal, and the page no longer asks (no browser test of that). |
| disks-4 | A | fixed | TestAChangeThatLeavesTheWordsIsListedWhereverItLies, TestAChangeOutsideTheParagraphsIsListed, TestARandomChangeToAnyPropertyIsListed | Every property counts unless survey/saving.go excuses it. |
| deal-3 | A | fixed | TestAChangeOutsideTheParagraphsIsListed | A notice; not taken over. |
| deal-4 | A | fixed | TestABulletThatTheyTickIsTakenOver | Suggested and taken, also in Wingdings. |
| deal-5 | A | fixed | TestAChangeThatLeavesTheWords... | Equations are compared with their structure. |
| deal-6 | A | fixed | the same | A notice with both addresses; also a removed link. |
| deal-7 | A | fixed | TestAChangeOutsideTheParagraphsIsListed | Only a page field's number is left aside. |
| deal-11 | A | fixed | TestAnUndecidedInsertionThatComesBackOtherwiseIsANewSuggestion | A new suggestion takes its place. |
| deal-12 | A | fixed | the same | The old ID is closed. |
| reply-field-1 | A | fixed | TestAnyNewDateOrFileNameIsOneNoticeWithBothValues, TestASumInAPageAndALockedDateAreSuggested | Only one number of up to five figures in a page field passes. |
| outside-1 | A | fixed | TestEveryReaderShowsWhatWordDoesWhereverItLies, TestParagraphsAndRowsInSeveralFormsAreInTheTextOnce, TestAnEarlierImportWithWordsInSeveralForms... | Requires, prefixes, `on`, symbol fonts by style. Earlier imports keep their objects, and are not listed To check. UTF-16 is still 400. |
| outside-2 | C | fixed | TestAPictureGoesOutForSigningWithoutItsOwnNotes; formats/picture | PNG, JPEG, GIF, TIFF, SVG. Not EMF or WMF. |
| files-4 | A | fixed | TestOurExportIsNoReplyEvenOnceItsSuggestionsAreRejected | Known by names and by an export's IDs; what is left is under disks-2. Any unmarked default export with new suggestions now needs `force`, also the other side's. |
| files-5 | A | fixed | TestWhatOurDraftDoesNotShowLeavesByNoWay, TestEveryReaderShows... | Hidden controls, smart tags and other forms lose their words. |
| files-7 | C | fixed | TestAFileOfAnotherDealIsNoReply | Taken if it has only tracked changes. With a new date, no mark and untracked changes, it needs `force`. |
| files-12 | C | fixed | only the tester's script | A note's mark is not compared across editors. |

Figures:
- A save in LibreOffice, 11 real files (the twelfth does not open there): 7 give no notice, 3 give one, 1 gives three.
- 1,350 random changes to any element or attribute: 22 moved a pixel in LibreOffice unlisted (measured before two of them were mended). So issue 54's "whenever" is not fully met. TestNearlyAllThatLibreOfficeShowsOtherwiseIsListed (`make word`) allows 10% for each file.
- 330 random negotiations: 3 had a needless notice (nasty/19, adeu-threaded-comments/19, powertools-complicated/18), so `-turn-seeds 20` fails on those too. Six other seeds failed without our change.
- A reply of 3 million characters takes 2.4 s instead of 1.9 s on three cores.

Seen to fail on 8f8b22d4: the tests of the leaks, disks-4, deal-3 to -7, the fields and outside-1. Not run without their fix: those of screens-8, deal-11, deal-12, outside-2, K9 and the testers' finds.

**Changed tests**

- planted_test.go: TestOnlyAnotherDocumentsMark... moved into TestAFileOfAnotherDealIsNoReply. The embedded document's notice has other words.
- clean_test.go, TestACleanExportHasNothingThatNoReviewerCouldRead: the shown Choice is now in the text, and public; an unknown element takes its place.
- planted_within_test.go: a new date is one notice, where it was nothing (recomputed) or a suggestion (words). The two TestBug tests of the fields are replaced.
- the independent check read all these, and found the last weaker.

**Noticed and left**

- This LibreOffice dropped the equation of a real file, so equations were not compared across a real save. Word itself was never tried: its own saves may give needless notices.
- The browser tests of negotiation and Word files pass. Not run: lint-web.

## The file for signing, and history

"Outlast" is `TestDecisionsOutlastFurtherFilesAndReverts` (front/api, real nodes). The other tests are in formats/docx unless said.

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| deal-19 | A | fixed | TestANumberThatWordUpdatedGoesOnFollowingItsClause, TestANumberThatAnEarlierBuildAcceptedIsListedOnceItIsWrong, TestAReferenceIsRightOrListedWhateverIsDecided | A number that Word updated follows its clause. One that 0.3 accepted is listed once wrong. |
| deal-9 | A | fixed | TestTheirNewReferenceFollowsItsClause | A reply brings the bookmarks that it refers to. |
| deal-13 | A | fixed | as deal-19 and -9 | References in notes stay fields, pending or accepted. |
| deal-8 | A | fixed | TestAnAcceptedChangeInAFieldGoesOut | The accepted choice goes out, as plain words. |
| screens-2 | A | fixed | Outlast; web/browser/negotiation.test.ts | 409 `unsettled` quotes what would go, until `replace=true`. |
| deal-16 | C | fixed | Outlast | Also for a file that was saved again, or has further changes. |
| deal-1 | A | fixed | TestARestoreGivesBackAnyVersionOfANegotiation | A restore takes back later acceptances. |
| deal-21 | A | fixed | TestAReferenceFollowsTheirBookmarkAndNotALookAlike | Bookmarks end where their file has them, also after their move of a clause. |
| deal-2 | A | fixed | TestARestoreLeavesTheirUndecidedChangeInANote | A restore carries pending changes into the old note. |
| K3 | A | fixed | TestATurnSaysWhichUndecidedChangesItWouldReject, Outlast | By a refusal, as CAUSES.md proposes: the turn is 409 until the change is decided, or forced. |
| screens-10 | C | fixed | TestATurnSaysWhichUndecidedChangesItWouldReject | The preview's `overruled` names them, and the page shows them first (that section has no browser test). They still count as rejected, as CONTRACT.md says. |
| deal-15 | A | fixed | Outlast | A revert sees through a reply's proposals in a note. |
| deal-18 | A | fixed | TestTheirMoveOfANoteThatWeRewordedIsOutdated | Both halves of the move are outdated. |
| deal-17 | C | fixed | TestTheSameWordsOnAnotherClauseAndDayAreAnotherComment | Another date and another paragraph make a new comment. |
| screens-9 | C | fixed | TestATurnKeepsBracketsTogether | Brackets stay in pairs. "one percent (1%)" is still two cards, as any two changes with a word between. |
| K15 | A | fixed | core/sheet: TestConcurrentPaintsByOneAuthorAreTakenBackWhicheverWon | Both orders are reverted. |
| K7 | A | fixed | TestTheNotesOfASuggestionFollowItInTheFile | Notes follow a suggested move or copy in the file. Columns stay a comment, and bookmarks stay behind in Word. The count of 274 was not run again. |
| K6 | C | no bug | none for the large case | 503 means "unknown", and a retry gets 200. A second try under a new ID now changes nothing. An independent check ran it, and agreed. |
| connectors-11 | A | fixed | core/sheet: TestASuggestedMoveTakesAlongWhatItsWordsHaveBeenGivenSince; Outlast | A suggested move takes later looks, comments and notes along. A guarded one is outdated. |
| files-1 | A | fixed | TestWhatTheirTypedReferenceMeansComesAndGoesWithItsWords | Caused by our fix. The record comes and goes with their words. |
| files-2 | A | fixed | Outlast | Caused by our fix. A repeat must look the same too. |
| files-3 | A | fixed | core/sheet: TestASuggestedMoveTellsLinesThatReadAlikeApart | Caused by our fix. Lines pair by ID, then by neighbours. |
| files-6 | C | fixed | TestACommentOnAClauseThatTheyMovedIsTheSameWhateverItsDate | Caused by our fix. The same paragraph is known by its words too. |
| files-8 | C | fixed | Outlast | Caused by our fix. An author's later change in the same place is taken. |
| files-9 | A | fixed | Outlast | Caused by our fix. A restore clears only confirmations. |
| files-10 | A | fixed | TestTheirNewWordsInANoteKeepTheirScript | Their new words in a note keep their script. |
| files-11 | A | fixed | TestAHeaderThatAnEarlierBuildHeldWithoutItsReferencesIsRenumbered | Such a header is renumbered from its XML. |
| deal-leads, deal-fields | A | fixed | TestAChangeThatWeAcceptedAfterSendingDoesNotComeBack, TestTheirNewAlignmentLeavesTheLevelThatWeSetSince, TestAReferenceIsListedOnceTheWordsThatItRepeatsHaveChanged, TestAPageNumberThatTheyAddStaysAField | Four of deal's leads. A stale repeated price is listed only in new imports. |

**Changed tests**

- front/api `checkTurns`: a second file for turn 1, which drops a pending change, expected 201. It now expects 409, then 201 with `replace=true` (screens-2). Its helper `edited` also edits footnotes.xml.
- collate `TestHunksAreWhatAPersonWouldMark`, docx `TestWhatWeChangedSinceStaysAndOutdatesTheirChange`: expected "thirty (30→sixty (60", which is screens-9. They now expect whole brackets.
- core/sheet mutant "a look is taken back only if…": same mutation, on the reworded line. Built, and still caught.
- Seed 2949 moved from the marked test of turn-cells-2 to the passing one.
- docx helper `restoreAt` calls `rewrite.Restore`, as the product now does. web/browser/negotiation.test.ts has one more step.

**Noticed and left**

- By reading: their update of a note's reference that we had sent renumbered comes as an outdated suggestion. The reference itself goes on following.
- Accepting their insertion in a clause that we have moved opens a conflict with the move.
- Word itself was not tried.
- Not seen to fail without its fix: TestATurnSaysWhichUndecidedChangesItWouldReject, which does not compile there. K3's case in Outlast does fail there.

## Retries, access and clocks

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| core-1 | A | fixed | TestEveryWriteKeepsItsIDFromColleaguesAndKnowsItsRetry | Every planned write goes through docs.Write: its ID is looked up, at a fresh replica, before any 4xx. Counter, restore and the counter's quotation too (CAUSES 6). |
| access-1 | A | fixed | same | Turns and replies check the ID's owner; the test takes its routes from the table. |
| operator-2 | A | fixed | TestAReplaceThatAnEarlierBuildMatchedOtherwiseKnowsItsRetry | The script's cases get 200. Left: a 0.2 request with a field in the wrong case still gets 400; `move_object` was not tried. |
| core-4 | A | fixed | TestAReplaceAcrossALineEndIsKnownThoughItsBaseIsTooOld | An old replace is compared by its words, not its length. |
| disks-7 (K47) | A | fixed | TestAChangeIsConfirmedOrVoidOnceItsMakerIsShutOut, TestAShareThatOnlyItsWitnessHasIsVoidOnceItsMakerIsRevoked | What a maker had not got confirmed is void for ever once they are shut out. Checked by a seeded test on virtual time, not in check/model. |
| disks-6 (K49) | A | fixed | TestNoDecisionChangesTheTextAfterItsAskerIsShutOut, TestOnlyTheEntriesOfALapsedCallerAreWaitedFor | A confirmation waits for entries and decisions under way. |
| K50 | A | no bug (writes) | TestANodeThatMissedARevocationTakesNoRepairFromItsHolder | retire/override were already refused; docs corrected. The status is still shown, like a stale read. |
| late-attempt-1 | A | open | TestBugAnAttemptThatArrivesWithoutItsHangUpUndoesALaterChange | Needs a required If-Match, against CONTRACT.md. W7's case is back. |
| late-revocation-1 | A | open | TestBugALateRevocationThatNamesNoVersionEndsANewCredential | The same. |
| K46 | A | fixed | TestAReadsRecordIsOnSomeDiskOrTheReadFails, TestNoWordsAreShownWithoutARecord | A read needs its record on some disk. Refusals wait for theirs (no test of its own). Counting beyond a rate stays as a bound. |
| access-2, -3, -4, -5 | C | fixed | TestAWallsRecordHasAllItsTerms, TestARefusalByTheHostOfABatchedEditIsRecorded, TestAnExpiredCredentialIsRefusedInItsHoldersName, TestWhatAToolOpensIsRecordedWithItsCallersAddress | The records have what is promised. |
| access-9, -6, -8 | C | fixed | TestEachCredentialOfOneLoginIsListedOnce, TestAWallAndARevocationNameASiteThatIsCutOffAndCanBeAppliedThere, TestAnEditorWhoReadsEveryDocumentSeesTheLedger | |
| groups-3 | C | fixed | TestANameIsTakenOnlyIfItsDocumentStillExists | 404 if the document is gone. |
| again-1 | B | fixed | TestAChangeIsConfirmedOrVoidOnceItsMakerIsShutOut | A void bar bars nobody. |
| again-3 | A | fixed | TestAnotherReplaceUnderAUsedIDIsNoRetry | Body, cost and exact words are compared. |
| again-11 | B | fixed | TestASlowSiteKeepsNoRevocationFromBeingConfirmed | Dropped replicas are not waited for. A very slow site still costs 503 until it is dropped. |
| stores-2 | A | fixed | TestNodesThatAreShortOfRoomAreStillAsked | A failing peer is asked, and only not waited for. |
| record-2 = connectors-6 | A | fixed | TestTheRetryOfAResolutionThatChangedNothingUndoesNothing | A key is recorded even if nothing changes. |
| upkeep-1 | A | fixed | TestADiskFromBeforeARestoreLetsNobodyIn | Shares and lifts that a restore gave up are void. Not for records that 0.3 made. |
| upkeep-3, upkeep-4 | A, B | fixed | TestStalenessCountsTheWaitForTheRecord, TestAHungDiskKeepsNoOtherSiteFromGivingTheAuditLog | |
| record-4 | C | fixed | TestASilentSitesExpiredHoldIsFreedSoon | An expired hold hurries the drop of its keeper. |
| core-6 | C | fixed | TestAHoldsEndIsRememberedWhileASlowClockSetsTheTime | |

Scripts and controls exit 0: operator-2, core-1, -4, -6, access-1 to -6, -8, -9, groups-3, disks-6, -7, record-1, -2, -4, connectors-6, upkeep-1, -3, -4, again-1, -3, -11, stores-2, -3.

**Changed tests**

- api `endpoints`: the reply's ID is now the caller's own (`$ID:r`), since `r` gets 403. No expectation changed.
- api TestDocsNameEveryRouteAndCode: takes the codes from problem.Codes(); the table moved.
- conformance deliverFirstAttemptsLate: one more parameter; both old tests do as before.
- cmd TestAWallAndARevocationNameASiteThatIsCutOff...: one more assertion.
- We overwrote conformance/old_retries_test.go by mistake; it is restored unchanged and passes.

**Noticed and left**

- Not seen to fail without their fix (their scripts did): the tests of core-4, upkeep-1, upkeep-4, again-1, -3, -11, stores-2, -3; renamed-1 has no script. The other fixes have a test that was.
- The CI failure of TestAShareThatOnlyItsWitnessHas... was its staging: its log has the witness's link up again before the revocation, since the lab resets one direction at a time. It now stays blackholed.
- The whole simulator package timed out at 10 minutes on three cores with no failure; TestScenarios and the hold, clock and expiry families were run apart.

## Charges and clients

| name | rank | state | tests | now |
| --- | --- | --- | --- | --- |
| disks-5 | A | fixed | `TestEveryDialectPricesTheSameCallAlike` | A usage that cannot be true costs the hold. |
| clients-1 | A | fixed | `TestEveryDialectPricesTheSameCallAlike` | A refusal before any output is free. |
| clients-9 | A | fixed | `TestNoCutOrPauseOfUnderTenMinutesChangesACharge` | A debt waits ten minutes for its report. |
| groups-1 | A | fixed | `TestNoCutOrPauseOfUnderTenMinutesChangesACharge` | A node cancels the late holds of calls that it withdrew. |
| ignored-cap | A | fixed | `TestEachKindOfServerIsSentACapThatItObeys` | The cap goes under both names. |
| clients-6 | A | fixed | `TestAnAgentCanShareWithholdAndDeleteItsComment` | MCP succeeds only if the comment is as asked. |
| access-7 | A | fixed | `sign-on.test.ts` | Each group has its own field. |
| screens-3 | C | fixed | `sign-on.test.ts`, `TestAShareFindsItsPersonInAnotherCaseAndNobodyElse` | A new role replaces the old, and a share takes the spelling that its person signs in with. |
| core-3 | A | fixed | `TestDaysThatAreAskedForAtOnceEachListTheirOwnAgents` | Each request waits for its own day. |
| unsynced-keys | A | fixed | `TestAFileAndEachNewNameAboveItAreSynced`, `TestALineAfterATornOneIsKept` | Keys and revocations are synced. |
| clients-2 | A | fixed | `test_a_watch_passes_over_a_site_that_lacks_its_clients_edit` | A watch waits for its client's writes. |
| clients-3 | A | fixed | `test_every_attempt_to_resolve_has_the_same_key` | Python sends a key. |
| clients-4 | A | fixed | `TestEveryKindOfWriteIsInTheNextReadAtAnotherSite`, `client.test.ts` | Every write is remembered. |
| clients-5 | A | fixed | `client.test.ts` | An aborted write has its ID, and `retry`. |
| clients-7 | C | fixed | `TestHalfOfASurrogatePairIsRefused` | It is refused. |
| clients-8 | B | fixed | `client.test.ts` | A callback's error ends its call. |
| connectors-1 | B | fixed | `TestAClientReadsOnAfterItsOwnVersionWasGivenUp`, `client.test.ts` | Clients read on after a restore. |
| connectors-2 | A | fixed | `TestACallThatWasNeverWhollySentIsFree` | Such a call is free. |
| connectors-3 | B | fixed | `client.test.ts` | A request that is shed waits, and aborts no other. |
| connectors-4 | A | fixed | `TestAListShowsAllThatTheNextCommandWouldDo` | Every part of a suggestion is printed. |
| connectors-5 | A | fixed | `TestAListShowsAllThatTheNextCommandWouldDo` | A conflict's present words are printed. |
| connectors-7 | A | fixed | `TestAListShowsAllThatTheNextCommandWouldDo` | Rival wordings are printed. |
| connectors-8 | A | fixed | `TestParagraphsThatWereAddedAreKnownOnceTheirBaseIsTooOld` | The ID is looked up first. |
| connectors-9 | C | no bug | | A conversation that the provider keeps has no bound. The error names the remedy. |
| connectors-10 | C | fixed | `test_a_draft_that_keeps_the_words_is_charged` | It is charged. |
| connectors-12 | C | fixed | `test_a_second_draft_is_of_all_the_words_that_stand_there` | The whole range is read. |
| again-2 | A | fixed | `TestAShareFindsItsPersonInAnotherCaseAndNobodyElse` | From the fix of screens-3. Shares are matched exactly again. |
| again-4 | B | fixed | `client.test.ts` | From the fix of connectors-3. A node that sheds a request twice is left. |
| again-5, again-6 | C, A | fixed | `TestAWriteWithNoVersionAsksNoMoreOfItsOwnNode` | From the fix of clients-4. |
| again-7, again-8, again-9, again-10 | A | fixed | `TestEveryDialectPricesTheSameCallAlike`, `TestTheOrderOfAStreamsLastEventsChangesNoPrice` | Wrong prices that the fixes of disks-5 and clients-1 made or missed. |
| upkeep-5 | A | fixed | `TestRestoringAZipAgainPutsBackNothingThatWasDeleted` | A document with a deletion is left alone. |
| later-1 | A | fixed | `TestLabelsAreInTheScriptThatWordUses` | From the fix of K9. A typed reference is compared in figures. |
| later-2 | C | fixed | `TestAReplyWithNoMarkMayCountOnFromTheIDsOfOurChanges` | From the fix of files-4. A turn's changes have other IDs than an export's. Such a reply to a turn of 0.3 still needs `force`. |
| later-3 | A | fixed | `kept.test.ts` | From the fix of page-15. A length is no script. This second mend had no new tester. |

**Changed tests**

- api `TestASuggestionComesBackWithItsWords` demanded page-7's false conflict. It now demands none just where the words moved with both neighbours, and one everywhere else.
- gateway `TestOnlyACallThatTheModelNeverBeganIsFree`, `TestAResponseIsChargedItsLastUsageOrElseInFull`: a refusal after only an opening event now costs 0; a new case demands the hold after reasoning.
- gateway `TestReplayedThinking…`, `TestThinkingThatFills…`: their usages now have input.
- gateway `TestAHoldWithAnUnknownOutcomeIsCancelledAtOnceAndAgainLater`: replaced by three tests in strays_test.go.
- mcp `TestAnAgentCanShareWithholdAndDeleteItsComment`: the late retry still changes nothing, and is now told so.
- verify/calls planted bugs: follow the moved code. sign-on.test.ts: the group's field, and more steps.

**Noticed and left**

- Go's `Revert` and `Receive` do not return their ID with an error. TypeScript's signal does not reach the attempt in flight.
- A provider that obeys neither cap is still called. No real provider was tried.
- A share in the wrong case still misses a person who has never signed in.
- Most of these tests were not run against the code before the fix. Their scripts showed each bug there.

## Time limits, overload and memory

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| K34 | C | open | TestBugOneClientsReusedIDsPauseTheOtherDocumentsOfItsShard | One client's reused IDs pause its whole shard. In the simulator a bystander's edits take 400 ms for 160. The crash loop is the worse part, and did not show: in 60 seeds, with lives of 0.3 to 2.3 s, no guarded edit took over 1.2 s after the first 10 s. Only the first two crashes of a loop paused one, for up to 1.9 s. The frozen node is not shown. |
| K53 | C | fixed | none (a document) | Only known-22 and known-38 are known.Limit. override-new-1, known-40, known-8 and known-18 are known.Bug, and their tests TestUnfixableX are now TestBugX. |
| K54 | C | partly fixed | none (documents) | About 90 stale test names are mended. performance.md still has old figures. |
| W1, W3, W4, W6 (export), W11 | | put back | journal/measurements/changed-tests-of-0.3.md | |
| W2, W5, W6 (rest), W12 | | as strict | the same | W5 and W6 by reading; W2's old test passes too. W8 has its marks again. W10 was not read again. |
| W13, W15 | | still weaker | the same | No test judges a return on crowded cores. W15's mutant is killed; its memory limits and quick jobs are not put back. |
| F6 | | partly fixed | | override-new-1 and known-40 are certain. stalls-4's two stay racy, but fail on a wrong text or at 10 s, and a certain test is beside them. |
| F7 | | fixed | | None skips. Three use planted builds; the audit test repeats its set-up up to 8 times, then fails. |
| F8 | | open | | They still skip without the right to mount, the earlier commit or the traces. The runner lists each skip with its reason. |

**Changed tests**

- given_up_ids_test.go: a planted build withholds IDs (and history), where a 150 ms link and a sleep raced them. No skip; assertions unchanged. Each of its 9 tests passed or showed once. They now each build a planted program. The first build takes about 80 s on two crowded cores; the time added to CI was not measured.
- TestAFullBackupBesideABusyDocument...: a planted load unit of 25 for 500; fails if no shard moves. TestASiteWhoseLoopHangs...: planted store without cache; fails instead of skipping.
- TestReadOutlivesAKill..., known-40's test, TestDiskSaveSucceeds..., TestAnExportKeepsACrossReference...: staged, or fail instead of skipping.
- stalls-4's two racy marks: narrower symptom (under 10 s), and a wrong text is fatal.
- trip_test.go: margin back from 6 ms to 3. TestABusyReceiver...: only split into helpers.

**Noticed and left**

- The test that deal-11 and deal-12 name was in no commit. We wrote it (docx/insertion_again_test.go); it fails with the fix switched off.
- The simulator's network has no bandwidth, and does not drop repeated answers as real links do. On a modelled line of 5 MB/s without that dropping, a refill asked for the same 17 MB every 1.4 s and never ended. So any repeat that the links miss could be issue 56's 347 MB. Not traced.
- docs/node-groups.md's limits still state parts of K18 and K35. limits.md keeps K40's rule (the contract's), the IDs that never expire, and the advice on replaced nodes.
- TestBugTwoOldDisksLose... is a known.Limit under a TestBug name.
- The black-box check reads the default export again; one run of 20 s (mix, seed 7) held.

## Clients, history and mixed builds

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| rescue-1 | A | fixed | TestOnlyOneBuildOfAViewWorksOutAnEditsPatches | Caused by our fixes: two builds gave one retried edit different patches. Only the first build of a view now works them out. |
| rescue-3 | A | fixed | see upkeep-1 | Shares and lifts that 0.3 made are void too, if a restore gave them up. |
| rivals-2 | A | no bug | none | It needs a cluster that ran a build which was never released. |
| rescue-6 | A | fixed | TestAnActThatGoesOnWithoutItsDiskIsRecordedAtOtherNodes | |
| rescue-8 | A | fixed | TestALogThatCannotSaveOtherSitesRecordsSaysThatItMayLackSome | |
| story-1, story-5 | A | fixed | TestARevertTakesAnyCopyOfARetriedEditForThatEdit | |
| story-2 | A | fixed | TestARewordingThatWasGivenUpAtACutOffSiteUndoesNoLaterOne | One that was logged under 0.7 s before is still a race. |
| story-3 | A | fixed | TestOfACounterProposalAndADecisionThatRaceOnlyOneSucceeds | The decider orders counter-proposals. |
| story-6, rivals-1 | A | fixed | TestTheRetryOfAResolutionThatChangedNothingUndoesNothing | A key names one person's request for one act. |
| core-5 | C | fixed | TestACutOffSiteGivesALegalHoldMarkedStaleAndOurClientAsksElsewhere | It is marked stale, and our clients ask for a fresh one. |
| stores-3 | A | fixed | as core-5 | |
| K52 | A | fixed (authority), no bug (token) | TestTheAuthorityVouchesOnlyForItsOwnHosts, TestACredentialInAURLIsInNoLog | The authority lists its hosts. That caused rivals-5, which is mended. |
| clients-10 | A | fixed | TestTheTypeScriptClient | Found by the table of every client's writes under faults. |
| office-8, deals-1, papers-2 | A | fixed | suggested-moves.test.ts | A paste in Suggest mode keeps its scripts. |
| office-9 | A | fixed | suggested-moves.test.ts | All the suggestions that she types over are withdrawn. |
| office-10, office-13, deals-8 | A | fixed | kept.test.ts | A copied table keeps its last cell. |
| office-16 | A | fixed | kept.test.ts | Equations and symbols that cannot be read are left out of a paste, with a notice. |
| page-15 | C | fixed | kept.test.ts | A shift by a length makes a script if it begins within a word. |
| later-5, later-6 | C | fixed | suggested-moves.test.ts | A move is undone in steps. deals-2 and papers-3 came from this fix, and are mended. |

**Changed tests**

- The two tests of a legal hold at a cut-off site are replaced by core-5's.
- undo.test.ts demanded K11's torn table. It now demands whole cells, and nothing to check.
- rules.test.ts is weaker: a copy that runs into a cell now goes to the end of its line, and never stops within it. suggested-moves.test.ts: one undo leaves the cut.

**Noticed and left**

- The lead about the gateway's `withoutKey` became desk-8.

## Two clusters, two contents and timelines

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| copies-4 | A | fixed | TestTwoSitesThatHaveMovedFurtherThanTheThirdWaitForAnOverride, TestTwoReplacedSitesWaitThoughTheThirdHasANewAddress, TestAProposalOfTheLastReleaseMakesNoSecondCluster | Two sites that have moved further than the third (address, machine, files) wait, on any site's record; also for copies from 0.3. |
| disks-10 (K20) | A | partly fixed | the same; TestBugExactClonesOfTwoMachinesFormASecondCluster | Left: exact clones, a third site moved in the same way, replacements that run 0.3. Argument in the journal, "What is left"; an independent check agrees for block clones, overrides and 0.3. File copies at the same path, name and address, and three sites moved alike, go on by choice. So it stays a Bug. |
| disks-9 (K22) | A | fixed | TestOneContentUnderAnIDOutlivesTwoReboots, scenarios counted-out-of-turn*, model TestOneContentIsKeptThoughAnAuthorAndTheArbiterRestart | Votes and counts are backed on disk, so one content stays though all restart and one disk is bad. Both only after an override, or while a site runs 0.3. |
| K16, same-id-1 | C | fixed | TestASuggestionThatRacedAcrossTwoRebootsCanBeAccepted | By disks-9. A pair that 0.3 kept can still only be rejected. |
| override-new-1 | A | partly fixed | TestALedgerAddsUpThoughAnOverrideGaveUpARow; TestBugARepeatedDecisionThatTheHistoryLacksTooIsRefused | The ledger adds up to `spent`, with a row for what was given up. Rows are not rebuilt from history; uncopied IDs are lost. |
| five leads (journal timeline-leads.md) | A | fixed | TestAnOldCopyTakesNoErasuresFromAnotherHistory, TestADiskThatErasedOnHearsayEntersNoTimelineThatBeganWithoutIt, TestNothingExpiresWhileASecureClusterMayBeClosed, TestACopyThatMayBeOldIsMarkedBeforeItsShardIsClaimed, TestAReadIsNoOlderThanAHistoryThatAnotherSiteGave | Only the last was shown on real processes. The guard in keepErasingGivenUp has no test of its own. |
| K17, clocks-1 | A | fixed | TestNothingExpiresEarlyAtANodeThatStartsAmidFastClocks, TestHistoryOutlivesARestartUnderThreeFastClocks | Time that no process saw pass deletes nothing until the node has run a whole period. A blank or restored disk believes the clocks. |
| rivals-3 (caused by our fix), rivals-6 | B, A | fixed | TestACopyHasNoFileFromBeforeItWasTaken (the rule alone) | A disk of 0.3 is in place if it has a file older than its last start. Scripts and controls exit 0. In disks-10.md. |
| rescue-2 | A | fixed | TestNothingExpiresWhileASecureClusterMayBeClosed | Lead 3 of timeline-leads.md. Its script and control exit 0 (a first run exited 2; its output was not kept). |
| rescue-4 | A | fixed | TestAZipHasALedgerHoweverFarItsDayIsFromToday, TestAZipHasALedgerOnceThoughDaysAreVeryLong | A zip has every kept ledger, but for shards at a neighbour that runs 0.3. New call 181. |
| rescue-5 | A | fixed | TestNamedVersionsOutliveTheHistoryAroundThem | Expiry keeps an image of each named version. What has already expired is gone. |
| rescue-9 | A | fixed | TestACopyOfAFullDiskWithItsUnsavedRowsHasTheWholeList (the rows only) | A copy has unsaved walls; a full node with neighbours refuses. Script and control exit 0. |
| story-7 | B | fixed for the guessed cause | TestOneLostDiskBesideAStandInThatNeverInstalledStopsNothing, TestAStandInThatWasInAViewIsNoLostDisk | Staged in the simulator. It relaxes rule 10: argued and simulated, not modelled. The racy script was not rerun. |
| K40, clocks-2 | A | open | TestBugTwoWrongClocksOpenASecondDaysPool | The contract demands it ("A day opens when two sites' clocks say so"). No attempt. |

**Changed tests**

- view: TestADiskIsRelocatedOnlyWhileItRunsAtAnotherAddress (its field is gone) became TestTwoSitesThatWereStartedElsewhereGoOnOnceTheyAreBack. TestBugCopiesAtTheirOldAddresses... is renamed TestBugExactClones.... node: TestAnAddressWithNoHostIsAnotherOnEachMachine is deleted with its function; the host name now always counts.
- shardlog/logs_test.go: three tests now sync the backing, or the view, before a count commits. Same final expectations.
- Scenarios conflict, conflict-lost-site, bug-second-conflict, shown-after-one-trip: the same answers in another order (one more sync). conflict-across-restarts and bug-early-409 demanded both contents; now one. Four scenarios lose the excuse `a-site-was-lost`.
- model/precedence: TestNoRuleCanChooseOnceTwoSitesHaveRestarted is deleted (no longer true).
- verify: the excuse is gone, with TestOnlyALostSiteExcusesTwoContentsUnderAnID; the doctored record is convicted under kill-all too. The simulator's random runs likewise. Stricter.
- dedup tests: Ledger takes one more argument. Mutants vote-before-sync, keep-a-rival-of-what-is-applied, abandoned-disk-joins follow their lines; three are new.

**Noticed and left**

- disks-9's cost was only counted (1.18 syncs an edit for 1.05). A tester's upgrade (from the real 8f8b22d4, under load) exits 0. The model has two restarts only with two authors.
- Not seen failing without their fix: the tests of copies-4, hearsay, closed clusters, rescue-4, -5 and -9 (all but rescue-4's and the conformance test of copies-4 use new functions; the testers' scripts showed the bugs, but for hearsay).
- Three tests in conformance/decisions_test.go check what happens if both contents are kept, and return early if only one is. Only one is now kept, so they check little.
- The mutant bug-early-409 is now killed only by its package's test, no longer by its scenario. restart-forgets-backing was not run.
- api/spend.go multiplies the period by up to 400, which overflows for pool days of over 266 days, as the zip did.
- -race ran only on view, shardlog, location and reconciler. Of conformance and node, only about 70 related tests ran.

## Further leaks and references

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| embedded-1 | A | fixed | TestTheFilesEmbeddedInOurDraftStayBehind, TestAFirstTurnSaysIfOurDraftEnclosesFilesThatNoPictureShows | Embedded files and workbooks of our draft stay behind. An embedded document or an icon makes a first turn 409 until forced. |
| own-export-1 | A | fixed | TestOurExportIsNoReplyOnceWordHasSavedItAndAllIsDecided | An export with our suggestions has a hidden bookmark. Exports that 0.3 wrote have none, and are known only as before. |
| deal-20 | A | fixed | TestAnUnrecordedReferenceIsListedOnceItsClauseHasGone | Listed also in documents that 0.3 imported; such an item can only be confirmed. |
| later-4 | A | fixed | TestARepeatIsListedOnceItsWordsHaveChangedOrGrown | Also at the end, and for repeats in notes, headers and boxes. Not in documents that 0.3 imported. |
| locked-reference | A | fixed | TestALockedReferenceIsListedOnceItsClauseHasAnotherNumber | Listed, also in documents that 0.3 imported. |
| retyped-repeat | A | fixed | TestARepeatThatTheyRetypedGoesOutAsPlainWords | Goes out as plain words unless its bookmark has them. |
| page-field | C | fixed | TestAPageThatTheFileCannotHaveIsListed | A number past their file's last page is a notice. A possible page still passes. |
| reply-field-2 | C | fixed | TestADateOfTheDayOfSavingIsNoChangeInAnyLanguage, and planted_within_test.go as in 8f8b22d4 | Judged by form and day. Cost: any one word passes for a month ("Void 2027"). |
| K2 | A | fixed | TestOurChangesOfFontIndentAndSpacingGoOutTracked | Ours are tracked. Theirs stay notices that cannot be accepted (a limit in negotiation.md). |
| K14 | A | fixed | TestARevertLeavesWordsThatWereRetypedToOneSide | Up to 64 characters to one side, or with their neighbours ("paid" to "unpaid"). |
| known-5, known-15 | C | open | their marked tests | Not attempted anew; the journal says why the history cannot serve. |
| outside-tools | - | no bug | TestByOutsideTools, TestTurnsByOutsideTools | Both tests were wrong: see Changed tests. |
| office-1, office-2, office-5 | A | fixed | their_lists_test.go | Their lists share counters as in their file. |
| office-4 | A | fixed | TestWhatTheirNewWordsHaveIsTakenOverOrListed | What new words cannot bring is a notice. |
| office-6 | C | fixed | TestAThreadThatTheyReopenIsOpen | |
| office-7 | A | fixed | TestASectionKeepsItsFooterWhenTheyAddOrRemoveAnother | Sections are paired by words and headers. |
| office-12 | C | fixed | TestTheirNoteWithAMarkOfItsOwnIsNotCounted | |
| office-15 | A | fixed | TestAWordThatTheyAddStruckToANoteStaysStruckAndIsListed | |
| deals-3 | A | fixed (our deal-14 fix caused it) | TestTheirNewNoteBringsNothingThatMakesItsWordsUnreadable | Their note keeps a colour or size only if a note of ours has it. |
| deals-4 | C | fixed | TestAReferenceGoesOnFollowingOnceTheyHaveRewordedItsSentence | |
| deals-5 | A | fixed (our office-7 fix caused it) | TestTheTermsKeepTheirFooterWhenTheLastSectionGoesOrMoves | Reordered sections are paired by order. |
| deals-6 | C | fixed | TestARevertLeavesRetypedWordsBesideALaterDeletion | |
| papers-5 | C | fixed (our office-6 fix caused it) | TestTheirFurtherFileDoesNotReopenAThreadAgain | The half where their answer resolved it again is checked only by the script. |
| papers-6 | A | fixed | TestARepeatIsListedOnceItsWordsHaveChangedOrGrown | |
| rescue-7 | A | fixed | TestANumberThatWordUpdatedForAnEarlierBuildGoesOnFollowingItsClause | Reads as in 0.3. |

**Changed tests**

- planted_within_test.go: the two tests of 8f8b22d4 are back. With `-tools`, LibreOffice's year is rewritten to the test's 2027. TestAnyNewDate... is renamed; its cases "maggio" and "unsigned" moved to those that want no change and a suggestion. The notice's words now name pages too.
- tools_test.go: the export with new notes is compared with the references' present values.
- turns_tools_test.go: "the stale 9.9" reads as 1.1 (LibreOffice corrects it); pandoc gets simple fields unwrapped. **nasty** must list LibreOffice's own four changes, and **plays one round, not two**.
- Marked tests now show what is left: K1 (a tab), K8 (a plain edit), K9 (Thai and Vietnamese words), outside-3 (LISTNUM). Their old cases are ordinary tests.
- labels_test.go: arabicAbjad is not compared with LibreOffice, which writes its first letter without a hamza.
- Helpers only: openUnrecorded clears the new register; wantCited uses docx.ToCheck; history's race() takes a format; one call of meeting() has a fourth result; text's maxRivals is MaxRivals.

**Noticed and left**

- Not seen to fail before their fixes: the tests of deals-5, deals-6, K13, locked-reference, retyped-repeat, page-field, K5's comments, the 0.3 firm's copy and the enclosures. The 409 for enclosures and its words in the page have no test of their own.
- TestTurnsByOutsideTools/nasty, in a second round, lists "merged cells of tall". Not traced.
- After a reply that LibreOffice saved, the next turn tracks colours in a table of contents and a styled table as ours (the comparison of 0.3).
- A picture's own properties still go out with our draft (word.md says so).
- Variants: 13 of the tool's on a main part, and three of our own (byte-order mark, CRLF, indented with single quotes). The tool cannot vary a .docx itself.
- rounds.py 5030-5047: 16 pass. 5039 and 5045 are the mark within a note (deal-14).
- TestDisksOfReleasedFormatsStillMeanTheSame/format-9 timed out once on a fresh read, with six test programs on three cores. Alone it passes. Not traced.
- Not run: `make word` as a whole, lint-web, the browser tests (web/src/negotiation/send.ts has a three-line change), and the tag `long`.
- Word itself was not tried.

## Tables through a negotiation

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| turn-cells-2 | A | partly fixed | TestTheLawsOfANegotiationHoldInATable, TestTheDealsThatOnceBrokeALawKeepThemAll, TestRandomDealsBreakNoLaw | All old seeds pass. A turn is fitted to Word's rules for cells and checked; a reply is checked, and goes coarser where it fails. What random deals still find is turn-edges-1. |
| reply-again-1 | A | partly fixed | the same; TestATurnNamesTheirDeletionOfARowThatWeHaveWrittenIn | A change that is recorded again keeps its extent and ID, or says that it does not. One that no lawful file can show makes the turn 409, as K3's does. |
| rounds.py 5009; adeu-threaded-comments/seed8 | A | fixed | TestOurNoteWithinTheirReplacementEndsWhereTheFileShowsIt; seed8 only with `-turn-seeds 12` | A note within their replacement ends where the file shows it. A leftover marker makes no paragraph. `rounds.py 5009 1` passes. |
| office-3, office-11 | A | fixed | TestTheirNewRowsKeepTheCellsThatSpanThem, TestOurRowsComeAndGoWithinTheCellsThatSpanThem | Spans outlast new and deleted rows. Scripts and controls exit 0. |
| office-14, papers-1 | A | fixed | TestACounterKeepsWhatIsRaisedOrIsRefused | By a refusal: a counter that replaces a partly raised word is 422. Our first fix caused papers-1. **office-14.py demands 10⁸ and so no longer exits 0**: "108" and "100" for 10⁷ have one form. papers-1.py and its control meet the 422 too, and exit 2. That is not independently checked. |
| guarded-to-check | C | fixed | TestNothingVanishesOverTheAPI/guarded | An applied `if_unchanged` answer has `to_check`. |
| L1 | A | no bug | TestARangeHasTheDeletionsInsideItAndAtItsEnds (existing) | By reading: 88c9cd1a mended this symptom after the check. The ten documents were not kept. |
| L3 | A | no bug | none | The extra line repeated 4 times in 36, always behind a table within a cell, where Word needs a paragraph. The 13 objects were not traced further. |
| L5 | A | no bug | see leads-L1-L3-L5.md | Three cases have passing successors. revert-dropped-1's note case was not tried. |
| W9 | | partly fixed | see leads-L1-L3-L5.md | The seeds, 7 cases, the storm and 5 reverts are back. Two reverts fail (K14, TestBugARevertDoublesWordsThatWereRetypedWithTheirNeighbours). Two tests still have no successor, and "right, or listed" is as lax. |
| K4 | C | fixed | TestATableThatComesOrGoesAtTheEndOfACellLeavesNoEmptyParagraph | For our tables. One that they add goes out as their own file had it. |
| K11 | C | partly fixed | TestAParagraphThatIsSplitAsItBecomesACellStaysInThat, TestEveryPartOfAParagraphThatBecomesACellIsInTheTable | The marked case, a split cell, is fixed. Misplaced notes and a paragraph added between cells are still only listed, and have no mark. |
| screens-7 | A | fixed | web/browser/negotiation.test.ts | The card says that the words are proposed. |

**Changed tests**

- docx `playFiveRounds`: skips "the same file came back" when the product names displaced changes (a 409), where it used its own estimate `hasMovedTheirs`. Seeds 834, 1233 and 2574 pass by that skip; 1351 and 1659 may. TestRandomDealsBreakNoLaw bounds refusals at 5% of turns.
- docx `TestTheirChangeToWordsThatWeJoinedToACellCanBeAccepted`: they now edit the live "Fees", since the struck one comes first in the file. That turn now has a displaced change. Assertions unchanged.
- stories `TestAParagraphThatIsSplitAsItBecomesACellIsListed` demanded K11. It is `TestAParagraphBetweenTwoPartsOfATableIsListed`, and plants the tear. `…IsInTheTableOrListed` is `…IsInTheTable`: stricter.
- screens-7's marked Go test looked at the comment's range, which is still empty. A browser test of the card takes its place.
- The test's counterparty stores its zip uncompressed.

**Noticed and left**

- Not seen failing without their fix: the new hand-written tests of office-3, office-11, the guarded count, the note within a replacement, the written-in row, and the browser test. The seeds, and K4's and K11's cases, were.
- The random deals have no table within a table, and their moves are plain insertions and deletions. They call the packages, not real nodes. Word itself was not tried.
- If a turn's check fails where no change of theirs is to blame, the file goes out all the same. That never happened in about 4,400 deals while it was asserted.
- A nil crash in `suggestFormats` (deal 4753) is guarded against, not traced.
- The cost of the turn's check and of the guarded count was not timed.

## Admission and bounds

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| K28 | B | fixed | TestACrowdOfHandshakesCostsOnlyTheExcess | The newest hello goes first in a standing queue, and handshakes yield to the loop (no test of that; on real nodes the `cut_off` answers went from thousands to none). A typist who must dial from the crowd's address can still lose keys (21%). |
| K38 | B | partly fixed | TestAStrangersHandshakesKeepNoNewClientWaiting, TestAFloodOfHellosDelaysOnlyItsOwnSource | Addresses take turns. Slow connections still leave a newcomer 0.4 s a step at 256 MB. Not run on real processes. |
| K37 | B | fixed | TestOneCredentialLeavesAShardsLastPlacesAcrossRestarts, TestWhatAWriterHasTakenOfTheDiskAddsUpAcrossRestarts | The counts are on the node's disk (`n/usage/`, no format). A crash forgets 5 s. One credential may still take three quarters of the places, as the limits say. |
| W14 | | put back | the model of node/admission | It is at 2,000 edits/s with its first limits; TestATypistGoesOnBesideAFlood is untouched. |
| W15 | | partly put back | TestDocumentWithAColdHistoryIsSmallAndReadsTheSame | A cold history must save half again. The flood's 3 MB is flood-1. |
| F4 | | explained | TestTheContractIsNeverShutOutOfMemory | See K27.md. It passed once, on three crowded cores, before the last changes to admission. The 4 s without admission is not explained. |
| F2, L8 | | no bug found | | Reproduced at a sixth of a core: the return needs about 1 s of CPU. The changing views did not recur (late-on-crowded-cores.md). |
| K31 | C | open | TestBugAStartReplaysMoreThanABusyCoreCanInTime | Not attempted. That test's factor of 64 ignores checkpoint.ReplayBudget, so it overstates the bug; it is unchanged. |
| K39 | C | open | TestBugEachNameForOneTextTakesItsWholeSizeOnDisk | Not attempted. |

**Changed tests**

- node/loop `offer` (K27, K29 and their control) measures for 16 s, not 4. With two sites 4 s gave 74 to 127%, by where the lumps of answers fell; 16 s gives 90 to 104. The limit of 80% and the loads stay, and five times is added.
- node/admission, against a00d024d: the same limits at 2,000 edits/s. The model tells the gates counts, where it told them waits. The patch's three further tests are kept.
- The patch's real-process test is rewritten (twice the ceiling, not three times; 50 keys of 100, not 90; a case with a site away). It tells only of a collapse: a draft lost 14 keys once. Its racy test of Day was not taken.
- K37's test now saves, clears and loads the counts at each restart, and also demands exactly 75.
- stalls-6's test now counts the connections in the node's share, at four levels, and demands that Peak's take nothing from a replay.
- TestDocumentWithAColdHistory...: stricter (half, not two thirds). handshakes_test.go and remake_test.go follow renamed fields.
- check/cost handlers.json is recorded anew, as the lead asked: 2,156 bytes an edit for 2,091.

**Noticed and left**

- Not seen failing without their fix, since they use new functions: the tests of node/admission (it has its own control), TestAFloodOfHellos..., TestWhatAWriterHasTaken..., TestAReplayGivesWay..., TestAPipelinedHeaderIsCounted....
- With all three nodes and the load on one core, Peak is at the ceiling: 2 runs of 4 got `overloaded` (the start build: 503s in 1 of 3). On two cores none did, under a pause, a cut, a kill or an empty pool.
- By reading: certificates are backdated by only 24 h, so a node whose clock is further behind their making can form no link.
- `bench overload --documents N` edits unwatched documents on their first version, so its ceiling falls as it runs. performance.md's overload table is from before admission.
- `attack full-logs --memory 512MB` on crowded cores reaches 503 to 518 MB and gaps of up to 2 s, on the start build and on the fixed one alike. Five other attacks on edits passed.
- The real-process test fails on the start build (35 and 2 keys of 100), and passed once in its final form. The virtual-time test with a site away passed 28 of 28; node/loop's tests now take about 30 s.
- Run with -race: admission, loop, conns, express, capacity, turns. Not run on the final code: the simulator and front/api (they passed on the first group), and the long tests of memory.

## Healing and narrow lines

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| stalls-4 | C | partly fixed | TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain; its three marks stay | 3.6M edits behind at 25 MB/s (no TLS, one document): plain reads are identical after 0.8 to 1.2 s from a start, and 1.0 s from a heal (was 3.3). The own copy still takes 2.3 to 3.3 s (once 5.5), and a healed site's edits and watches wait for it. Day's 201 documents were not run. |
| reset-return-1 | C | fixed | TestAReceiverOnOneCoreIsNotTakenForAFullLine | On the simulated line; not rerun on a real single core. Delays of over a round trip still look like a full line. |
| K30 | C | open | TestBugWritesWaitForHistoryIfASiteReturnsWhileTheThirdIsAway | Nothing built. The simple fix loses history; the journal has a design that needs a model. |
| L10 | B | no bug in the product | none | Reproduced; the load misdated a base, and is mended. Not rerun. |
| sent-again (new) | B | fixed | TestNoChunkIsAskedForTwiceHoweverItsFetchesAreReplaced, TestRepeatedFetchesOfUncommittedEntriesHaveOneSubject, TestEntriesThatAreOnANarrowLineAreNotSentForEachFetch | Two causes: an install threw away 17 MB of replies, and repeated fetches each got a copy, which stopped two healthy sites for minutes. The 347 MB itself was not reproduced. |
| record-3 | B | fixed | TestAPasteDoesNotFloodALineOfUnknownWidth, TestAPasteFillsAnyLineAndFloodsNone, TestAPushThatIsOnItsWayAnswersARequestForIt, TestAPongDoesNotRepeatStatesThatHaveNotChanged | Whole after 8 to 13 s where the line needs 5.3. The third site still sends a second copy. |
| K24 | B | fixed | TestACutOffSiteServesWhatAnotherAnsweredForItUnlessThatIsAStepBack, TestAReplicaThatCoversASumOfAnswersHasWhatEachShowed, model passing | 503 stays where the node cannot know (a 0.3 answerer, an error answer, a host that woke from a stall). |
| operator-3 | C | fixed | TestAVersionIsNamedThoughEachOfItsWritesWaitsALittle | Three steps in turn, and a naming that has won is not refused afterwards. On very crowded cores its script still got one 503 in 746 requests. |
| K35, the stops of 17 s | C | partly fixed | TestAStopThatRunsOutOfTimeFinishesWhatItsNeighbourAskedOfIt; the mark stays | A stop that runs out of time finishes its neighbours' requests, and is no shorter. The conversion and the smaller parts are open. |
| known-31, K18 | B | open | their marks | Read only; no fix attempted. |
| K33 | C | partly fixed | TestALinkThatLagsIsRoutedRoundWhileThatIsQuicker | A link whose round trip is a second or more is routed round. Staleness as packet loss begins is untouched and has no test (so no README row; it is in limits.md). |

**Changed tests**

- peer TestLargeMessageIsSpreadOverBulkConnections: it demanded 7 MB at once on an unmeasured line, which record-3's test forbids. It now first gives the link a wide ceiling. Assertions unchanged.
- probe TestStatusesAreNeverOlderThanThePing: also checks each status's State. Stricter.
- model/passing: a fourth rule and a seventh weakening.
- versions_test.go: only the call's results. rules.go: two quiet cores for the two new timed tests (the naming test had four as a marked test).
- bench/mirror.go (L10): a base is dated from when its version came.

**Noticed and left**

- If a site is cut off again while it borrows a text, that document's watches, searches and lists get 503 until it heals; plain reads are served stale.
- No test of their own: the 0.7 s wait for the third site's word (checkpoint/receiver.go), and losses not counting behind a queue (peer/loss.go).
- Not seen failing without their fix: the unit tests that use new functions.
- TestNewFormatIsTurnedOnUnderLoad..., after the trailer was mended: 8 passes (one with -race); one failure on crowded cores with 5 reads "not answering", cause not found; 3 of 4 failed when four copies shared three cores.
- Scripts: record-3 and operator-3 exit 0, with their controls.
- Not run: the whole simulator suite (14 of its tests ran, none failed), the long conformance tests but two, stalls-4's two racy tests, and an upgrade from the real 0.3 program.

## The last testers' other finds

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| papers-10 | A | fixed | TestAVersionWhoseNameIsErasedExpiresThoughNobodyEdits | From the fix of rescue-5. |
| papers-7 | A | fixed | kept.test.ts | From the fix of office-16. Spaces in a symbol font stay. |

**Noticed and left**

- By reading: K37's saved counts never fall, so an honest credential that lives long stays at the heaviest bound. K13's replay stops at 100,000 edits, so it helps only a base that expired by age.
- On 9 January, "27 January 2027" passes for the day of saving. A plain edit's retry lacks `to_check`.
- `TestAWipedSiteOnAVeryNarrowLineIsSentOneCopy` sends too much on crowded cores: in 2 of 13 runs, and in 7 of 24 before the fixes for narrow lines. In both of ours, one link was relayed for 0.2 s or more after the last reset.
- `overrideWithout` once never saw its override end in whole copies, on very crowded cores. It then passed 25 times. Not traced.
- papers-10's script failed once with the fix, on very crowded cores. A plain read gave the words too, so the version may still have been usable.
- Seen once on very crowded cores, and not explained: a restarted node that was not ready in 40 s, and an upgrade of six nodes that did not settle, with ledgers that differed.

## What is aimed in the page

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| desk-1, desk-3, desk-13, aims-5, aims-7 | A | fixed | aimed.test.ts | A note, link, comment, Share or selection acts where it was aimed, or waits. |
| desk-9, desk-6 | A, C | fixed | suggested-moves.test.ts | Both came from our fixes. |
| desk-7 | B | fixed | client.test.ts | Not seen failing without the fix; the tester's script did. |
| desk-8, aims-2 | C, A | fixed | TestAKeyThatIsAWordStaysInTheModelsWords | The first fix caused the second. |
| papers-8, aims-6 | A, C | fixed | kept.test.ts | The first fix caused the second. |
| typing-6 | C | fixed | pending.test.ts | For a click. The arrow keys pass the words in one step. |
| desk-4, desk-5 | C | open | marked | A fix for desk-5 caused aims-3 and aims-4, and was undone. |
| restored-tests | C | fixed | see its entry | Three bugs that the restored tests found. |
| K48, K51, firm-copy-1 | A, C, A | no further fix is possible | their TestUnfixable tests | By an independent check. They are in the limits. |

**Changed tests**

- simulation.test.ts and strays_test.go are as strict as in 0.3 again, by an independent check.
- rules.test.ts copies up to the middle of a cell again. It also compares a copy from one cell into the next, wherever that is pasted.

## Takeovers, leases and overruns

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| ledger-4, ledger-5 | A | fixed | TestOfTwoTakeoversBesideARetiredSiteOnlyOneGoesOn, TestACopyThatWasReplacedBesideARetiredSiteFoundsNoViewWithALostDisk, TestANodeTellsOfItsOwnClaimOnlyOnceThatIsSaved, model/takeovers | Beside a retired site, a new incarnation needs witnesses of its table. A node of 0.3 asks for none. |
| override-new-3 (new) | A | fixed | scenario override-whose-first-try-fails | An override whose first view change failed was finished as an ordinary one. It has overrideWithout's symptom; that run's cause is not proven. |
| record-1, story-4, halves-5 | A | fixed | TestAnEditThatTheNetworkHeldBackIsDroppedOnceItsSenderHasGivenUp, TestAHostThatWakesDrops… (3), TestARequestThatOutwaitsItsLease…, TestALeaseNeverHolds… | A forwarded edit or hold is never logged after its 503. An attempt delayed in the client's own network cannot be fixed (argument). The old flake did not recur in 88 crowded runs; one of two races that fit it is staged. halves-5 has only its script. |
| rivals-4 | C | fixed | TestOnlyOneBuildOfAViewWorksOutAnEditsPatches | A lost answer no longer gives 503. |
| K42, overrun-1 | A | fixed | TestAnOverrunIsListedForAsLongAsItsLedgerAndIsNoCharge, TestModelCalls | Listed by call at a NEW route; K42.md says why no existing answer can carry it. A lost report still counts in full. |
| known-40 | A | partly fixed | TestErasedTextLeavesAStoreThatWasSetAside…; the mark stays | Emptied in time once one other site is full. Kept while none is. |
| K41, clocks-3 | B | partly fixed | TestADateThatWasOpenedEarlyHasTheRestOfItsTokensWhenItComes, TestSitesThatDifferInTheirEarlyDays…; TestBugADateThatTheClocksGoFarBackToLosesTokens | Dates opened early keep their tokens. Left: clocks over eight days back. |
| upkeep-6 | B | fixed | TestAWorkingHostOutbidsTheTablesOfATimeThatWasGivenUpButNoFailover (the rule alone) | Uses a threshold of 1,000 turns. That it spares the witness law is argued, not modelled. |
| renamed-1 | C | partly fixed | TestARetryUnderAnotherRealNameIsKnownThoughItsBaseOutlivesItsHistory; TestBugARenamedRetryIsRefusedIf… | Known by the text's authors. Left: no word of theirs in the text, erased documents (tried; undone for halves-3), 503s in a batch. |
| outdated-retry, long-days | C | fixed | TestRetryOfARejectedRewriteIsNeverOutdated, TestSpendListsOnlyTrueDays… | Both leads were real. |
| story-7 | B | modelled | TestRandomWalksWithStandIns, a long search, one weakening | It holds in 10 million states. |
| weak tests | | fixed | decisions_test.go, scenario bug-early-409 | One content and two (by an override) are both staged. The scenario kills its mutant by its output, not by the oracle. |
| halves-6 (caused by our fix) | C | partly fixed | none | Status names the silent witness. Its script exits 2: since ledger-5's rule, starting b2 does NOT end that wait; a1 must return too, or an override. |
| witness-1, -2, -3 (CAUSED by the fix of ledger-4, -5) | B | open | TestBugEditsGoOnAfterARebootBesideARetiredSiteAndAStoppedNode (witness-1 only) | With a site retired and a node down (also one drained and stopped), a reboot or a host's stop waits for that node or an override, where 0.3 goes on. Read too late to mend. Kept, since the old bugs lost edits. In ledger-4.md. |
| CI: TestBatchesAndRangesWhileNodesFail | B | open, cause not found | | Shards 14 and 34 waited with ErrLostDisks after the wipe. That is not the witnesses' error, but our changes to placement (claims saved first, HearsWitnesses) are not ruled out. With all six nodes on one core, under the race detector, that test failed 21 of 23 times, mostly for lack of progress. No earlier build was compared. |
| halves-3 (caused by our fix) | A | fixed by undoing | its script | 409 again in an erased document. |
| ledger-6 | C | open | TestBugATakeoverAsARetiredSiteRebootsBeginsATimeline | Needs a format. Not tried. |
| disks-8, K40, K26 | A, A, B | open; arguments written, to be checked | their marks | No full fix is possible. disks-8's read could be made to say `stale`; not built. |

**Changed tests**

- decisions_test.go: the three tests now stage both contents by an override, with no early return; a new one demands one content after a reboot. raceAcrossRestart moved there, and sends both at once.
- Scenario bug-early-409: a retry is added, and it ends in an override, so in "wxy" again.
- TestBugACallWhoseReportWasLostBecomesAnOverrun is DELETED: it demanded no overrun at all, which is still not so. The new tests demand that overruns are listed.
- TestADateWhoseTakesAreForgottenIsRefusedAfterARestore, TestAnOldBookDoesNotVouch…: first drop the early days, as 0.3 does. Expectations unchanged.
- clocks-3's mark moved to a date in the past, and renamed-1's to a delete-only edit; the old cases are ordinary tests (clocks-3's also restores the taker).
- upkeep-6's test now calls Table.Defend after Merge. record-1's runs once, not up to five times.
- Only calls changed: Guarded{…}, Archive.Ledger(…, Totals), the pool's backup.

**Noticed and left**

- Seen failing without the fix: both takeover tests, the override's scenario (a draft of it), held-back edit, slow sender, rivals-4, outdated, long days. K41's and renamed-1's were marked tests. NOT seen failing: K42's, known-40's, upkeep-6's, the saved claim, the lease's unit tests.
- model/takeovers (tag long, over a minute and some GB): three claims with a crash was stopped at 13 GB in its final form.
- A witness that restarts with its seal could count as informed; that would end halves-6's wait.
- The zip backup and the clients lack the list of overruns.

## Given-up restores, bursts and the spend report

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| shift-2 | A | fixed | TestADiskFromAGivenUpRestoreVoidsNothingThatTheLastRestoreHadInForce, TestWhatWasVoidInABackupStaysVoidAfterItsRestore | No cutoff from before the last restore voids what that found in force. Both scripts and controls exit 0. |
| halves-1, halves-2 | A | partly fixed | TestNoDiskFromARestoreTakesDownAnEarlierWallOrRevocation; marked: TestBugADiskFromAGivenUpRestoreEndsShares | Nobody is let in. Confirmed shares still end, so both scripts still exit 1. A fix needs the shards' timelines; not tried. |
| shift-4, halves-7 | A, C | fixed | TestANodeThatWasDeadAtTheBackupDoesNotOpenARestoredCluster, TestAnEmptyNodeThatJoinsBesideOneRestoredSiteClosesNothing | With two sites restored or blank, only a node that serves a shard spares the confirmation. halves-7 came from our first fix. |
| shift-1 | A | fixed | TestAnErasedNamesOriginGoesInMinutesWhateverTheRetention | The script exits 0, also with --for-ever (its control was not run). The files were not searched for the words. |
| shift-3 | B | partly fixed | TestACopyFromBeforeAnEarlierRestoreIsSetAsideOnlyInAFullRestore; marked, racy: TestBugAFullRestoreFromCopiesOfThreeAgesNeverOpens | What our fixes caused is mended. Both modes of shift-3-more (0.3 has them) are open, not tried. |
| halves-4 | C | open | TestBugADiskFromARestoreThatWasNeverConfirmedClosesTheCluster | The simple fix would let a restore under a slow clock open unconfirmed. |
| shift-5, shift-6 | C | fixed | TestASiteWithABadDiskAdvisesAnOverrideAtTheGoodOne, TestASiteWhoseDiskHangsIsCalledFailingAndHoldsNoFullCopy | Scripts exit 0. MEMBERS at a full site still shows its last view. |
| burst-1 | C | fixed, with a cost | TestABurstThatCanBeAnsweredInTimeIsTakenWhole | A burst is not shed. It ends one or two round trips later than in 0.3, so one that took 0.3 over about 3 s still loses its tail. The script passed here on 0c63669d too, so it proves nothing. |
| K37 | B | fixed | TestAWriterIsNotHeavyForItsAgeAndAHeavyOneGainsLittleByWaiting, TestOldCreationsCountNoMoreAndWaitingGainsFewOfTheLastPlaces | Counts halve hourly, but not below what is gone of the last room. Not run on real processes. |
| K45 | B | partly fixed | TestADaysSpendIsNotAddedUpFromEveryDocumentsSums and three more; marked: TestBugAfterAnUpgradeADaysSpend... | 20 million sums planted in a real store: 0.04 to 0.7 s (was 503). Still 503 for a while after an upgrade or a refill. |
| K27 | B | holds for edits | TestOverloadedNodesGoOnAcknowledgingAndSpareATypist, BenchmarkOverload | Worst of three on quiet cores: 110% at twice, 95% at five times; no key lost. The ceiling is that of 30 waiting clients, which is low: against the best rate at twice, the worst five-times run (two sites) is 69%. A refusal's p50 is 0.2 to 1.3 s, p99 3.5 s. |
| K29 | B | partly fixed | the same | A site away: 106% and 84%. Day on 8 cores carried 2,000/s with a site away, then fell to a quarter for its last 10 s once the third returned and the cores were full (one run). |
| K36 | C | partly fixed | TestANamesCutoffsCountTowardsItsBound; marked: TestBugOneAdministratorsRevocations... | Cutoffs had no bound (from disks-7's fix), and now count. One name's revocations take 150 MB, in no share. Debts not worked on. |
| lines-2 | C | fixed | TestAHeaderInTwoPiecesDoesNotCountForAllThatItsConnectionHasCarried | The script exits 0. |
| stalls-6 | C | open | marked: TestBugACrowdOfConnectionsLeavesNoRoom... (the replay only) | Run again: 305 MB of 256 on three cores, so the inferred cause was not the only one. Not traced. |
| flood-1, W15's memory | C | open | TestBugAFloodNeedsMoreMemory | Measured; nothing built. See its journal. |
| W15's quick jobs | | put back | TestHealthySitesStayFreshThoughQuickJobsAreSlow, TestScenariosBreakNoPromiseThoughQuickJobsAreSlow | 1,500 seeds and all scenarios pass; only the oracle judges the scenarios. |
| lines-4 | C | open (K28's fix made it worse) | TestBugAStrangersRequestClosesAConnectionThatStillHasItsGrace | By reading it is the strangers' slots; no loan was overdue. One fix failed. K28 stays, as its bug was worse. |
| L6, L7 | B | not reproduced | none | L6: all 11 rounds at 200 edits/s for 800; 0 wrong, 73 late on crowded cores. L7: links within 1.1 s, by --clock-offset, with no TLS. Causes unknown. |
| L9 | B | growth explained | none | At a tenth of the rate, the growth is the texts' windows, which are counted. The text that was loaded for ever was not rerun. |

**Changed tests**

- least_budget_test.go: same demands, and the replay beside a full share is back as a marked bug.
- conformance/overload_test.go: three times the ceiling, 90% of keys at ten a second, a third of the ceiling before: the patch's limits, with the typist in a loaded document and a case with a site away. It has 8 quiet cores (rules.go).
- dedup: K45's test asks SumsBySpender, with the same limit. checkSums also checks those. Callers of Sums and spend.Ledger follow a new argument.
- reconciler: TestAShardThatWasGivenUp... shares a helper; same cases. policy's rig sets Cluster.Hosts.

**Noticed and left**

- Seen failing without the fix: the tests of burst-1, K37, shift-1 to -4, halves-2, halves-7, lines-2 and the cutoffs' bound. Not seen failing: those of shift-5, shift-6 and K45 (its real run gave 503 on 0c63669d).
- Controls were run only for shift-2, -3 and -4.
- The lead that history sometimes does not expire: both our runs of shift-1.py expired it. Not traced.
- shift-3's rule for setting aside was not modelled.
- From a tester: the patch's racy test of Day is still not taken (the typist is now spared, but Day fell from 1,339 to 179/s). K37's hour starts anew at each start, and for places at the first creation.
- The restored overload test passed twice on the final code. It kept 57 to 119% of a *fresh* cluster's six-second ceiling, which is higher than the lasting one.

## Loans, relays and the index

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| the weakened paste test | C | partly fixed | TestLargeMessageIsSpreadOverBulkConnections | No preset; all leaves after one round trip. That one more than 0.3 cannot be avoided beside record-3's law (record-3.md). The 1.6 times was not measured again. |
| fetched-again (the VeryNarrowLine flake) | C | fixed | TestEntriesThatWereFetchedOutliveAChangeOfView, TestTheInboxKeepsForEachViewJustWhatItCarriesOn, late-answer-with-a-loser | Fetched entries outlive a view change: 6 of 12 runs failed, now 0 of 18. The simulator suite passed and kills two mutants. Not modelled. |
| late-neighbour (the upgrade flake) | C | partly fixed | TestANeighbourThatIsOnlyLateStillGivesItsAcknowledgement | The traced cause (edits) is fixed. The refused READS were not reproduced, and one "catching up to rejoin" is untraced. The upgrade tests were not rerun after the fix. |
| loan-1 | C | fixed | TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain | Watches, searches and lists give the earlier text, marked stale, which can be older than a plain read. Script exits 0; control not run. |
| loan-2 | C | fixed | TestTheWaitForALoanCountsAgainstAReadsPatience | The test holds the replica's half. |
| ledger-1 | B | partly fixed | TestAPasteIsPacedOnlyWhileItsLineTrickles, TestOnlyAPayloadThatIsNotArrivingIsAskedOfTheThirdSite, TestAConnectionThatIsOpenedBehindAQueueKnowsOfIt | One paste at 1 Mbit/s takes 21 to 31 s (script OK; control not run). The rest is lines-1. |
| lines-1 | B | open | TestBugPastesOfMiddleSizeHoldUpAllElseOnANarrowLine | Edits under 256 KB are not paced; a cut can pass for loss; 0.5 Mbit/s jams. No fix tried. Journal: ledger-1.md. |
| lines-3 | C | fixed | TestASiteIsHeardUntilItsLongerRouteCouldHaveBroughtAnAnswer | From K33's fix. Script, --stop and control are OK. |
| slow-ledger (ChargesOp) | C | fixed | TestALedgerIsAnsweredInTimeThoughEachOfItsStepsIsSlow | Begun or refused in 4 s; it took 8.4. |
| known-31 | B | open | its mark | An index that waited for no spare time was tried, and undone. With it a returning site took 2.05 s on average in 15 returns, and once 3.5 s in another run. Without it, 10 returns took 1.6 s. But 3.5 s recurred without it: that was dropped-again-1. |
| known-32 | B | open | its mark | Argued in journal/bugs/0.2/known-32.md that a text never copied has no fix; needs an independent check. The sealed restart could be fixed, and was not. |
| stalls-4 | C | partly fixed, as before | its marks | TLS, 3.67M behind, 25 MB/s, quiet cores. Worst plain read 2.4 s. Own copy 5.1 to 15.9 s. After a HEAL (one run, not three) edits and watches waited 15.7 s; after starts (three) at most 2.7 s. Not traced. |
| K33 | C | partly fixed | TestBugMessagesWaitBehindALinksFirstLosses | The rest now has a mark and a README row. |
| K32, F3, L11, W13, rest of K35 | C | open | K35's mark | Not worked on. |

**Changed tests**

- TestLargeMessageIsSpreadOverBulkConnections: no preset. An independent check calls it still weaker than 0.3's (one more round trip, a link of 240 ms, answers timed by the test).
- limitLineTo also counts bytes; mend_test.go: one callback's signature.

**Noticed and left**

- Seen failing without the fix: the paste test, TestEntriesThatWereFetched..., the scenario (by mutant), the ledger test, the index test, and the lines-3 test.
- NOT seen failing: the inbox's unit test, the late neighbour's, loan-1's additions, loan-2's, and ledger-1's three.
- Not run: make lint, -race, the long tests but three, and the simulator suite after lines-3 and known-31.
- VeryNarrowLine once sent 15.47 MB of the 15.6 allowed, on crowded cores.

## Moved changes and the edges of a turn

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| weakened tests | | fixed | playFiveRounds, TestTurnsByOutsideTools, TestByOutsideTools | No skip at all (834, 1233, 2574 and 542 pass); `nasty` plays two rounds; a note's number is counted from the file. |
| short-row-1 (new), turns-10 | A | fixed | TestARowThatStopsShortKeepsItsCellsInTheirColumns | A short row keeps its columns, or their move of its cells is a notice. This was "merged cells of tall". |
| displaced-1 (refused turns) | C | partly fixed | TestTheirChangesGoOutUndecidedInAClauseThatWeMoved, TestTheirDeletionOfARowThatWeHaveWrittenInGoesOutUndecided, TestAReferenceThatTheirDeletionOfARowCarriesAlongStaysOne, TestTheirInsertionInAMovedClauseByOutsideTools; TestBugATurnCannotShowTheirNewRowInATableThatWeMoved | 11 of 99,987 turns are refused (2 of 33,327 ordinary ones), where 1.2% were. Their new row in a table that we moved still gets 409. |
| turns-3 (from that fix) | A | open | TestBugRejectingOnlyOurMoveInLibreOfficeLeavesTheirInsertionTwice | In LibreOffice, rejecting only our move leaves their word twice. displaced-1.md argues that no file is right there in all three ways; not checked independently. |
| turns-14 | C | fixed | TestTheirCommentOnTheirInsertionFollowsAClauseThatWeMoved | In the file. Here its empty range stays at the old place. |
| turn-edges-1 | A | partly fixed | TestTheDealsThatOnceBrokeALawKeepThemAll, TestARowThatIsLeftWithOnlyCellsThatTheyDeleteGoesWithThem; TestBugAFewRandomDealsBreakALaw | 22 of its 23 seeds pass, with all that had wrong text. Final code, fresh seeds: **8 of 20,000** deals break a law, 3 with a wrong result (402971 a row, 403117 a note, 405060 a blank line; untraced). Before the last two commits: 14 of 30,000, of which 3 were then fixed; 325726 (old) breaks a law of the sent file, and 327017 (relisted change) may be from our fix. 5 of 290,600 suggestions were coarse. |
| deals-7 | C | fixed | TestTheirNewRowIsOutdatedOnceWeDeleteOneOfItsColumns | The row is outdated, in either order. |
| papers-4 | C | fixed | TestRejectingOurChangeOfRowsBringsTheirSpansBack | A turn tracks a cell's place in a span. |
| papers-9 | C | fixed | TestTheirCommentGoesBackOnTheWordsThatItWasAbout | The comment is on the struck words (and on those that replace them). |
| both-deleted-1 (the nil crash) | A | fixed | TestTheirFormattingIsFoundBehindWordsThatBothSidesDeleted | Traced. It also lost formatting of theirs. |
| a turn whose check failed | | fixed, untested | none | It is refused. No deal reaches that, and we could not stage it. |
| K10 | C | fixed by listing | TestLinesThatCouldBeANewFirstRowAreListed | Lines at a table's start that would just fill rows are listed as `in_cell`. |
| needless notices | C | open | none (counted) | Sorted in needless-notices.md; none is removed. |
| the rest of K11 | C | open | none | Not worked on. Those cases are listed, as before. |

**Changed tests**

- playFiveRounds: no skip. turns_tools_test: two rounds; LibreOffice's own changes are demanded for each. tools_test: own count of marks. (An independent check read the first and last.)
- TestRandomDealsBreakNoLaw: at most 1 turn in 1,000 may be refused (was 1 + 5%), and none for the old seeds.
- TestATurnSaysWhichUndecidedChangesItWouldReject and TestATurnNamesTheirDeletionOfARowThatWeHaveWrittenIn demanded the refusals. They now demand that the change goes out and comes back undecided; the first keeps a refusal (a moved table).
- TestANoteThatGoesOutAsOursHasNoUndecidedWordsOfTheirs is TestTheirUndecidedWordsStayTheirsInANoteThatGoesOutAsOurs: their words are in the note under their name, and accepting ours does not give them.
- TestTheirChangeToWordsThatWeJoinedToACellCanBeAccepted: the change now includes their still pending deletion of the cell, and is really accepted and judged.
- api TestDecisionsOutlastFurtherFilesAndReverts/moved demanded the 409. It now demands 201, the same ID after the file returns, and the right text. No API test has that 409 any more.

**Noticed and left**

- The scripts of deals-7, papers-4, papers-9, turns-10 and turns-14 exit 0, with their controls.
- **Word was not tried.** Our `w:moveTo` has no ranges and no `w:moveFrom`. LibreOffice opens it. pandoc drops the nested insertion when it accepts.
- Seen failing first: the tests of short-row-1, papers-9, both-deleted-1, K10, the carried reference, and the seeds. Not seen failing in their final form: those of the moved clause, the written-in row, deals-7 and papers-4 (their predecessors showed the bugs), turns-10 and turns-14 (the tester's scripts did), and TestTheirEmptyCellIsNotTakenForOurs.
- `make word` (20 seeds) will fail: adeu seed 19, bonterms seed 9 and powertools-complicated seed 18 meet a notice that playFiveRounds does not expect. We did not run those on 0c63669d.
- `-turn-seeds 300` on nasty: 206 (an outdated change for a nested table that ends the text) and 292 (an imported row gets a new ID). Both fail on 0c63669d too.
- A table made within a link leaves a field marker in our inserted row.
- The random runs used smaller buffers and no compression, and call the packages, not nodes.

## Doubtful replies, typed references and settlements

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| papers-11 | A | partly fixed | TestOnlyTheCommentsOfAFileThatHasWhatWasSentGoOut, TestReviewAcrossRealSites/in-doubt | An unmarked file's comments are `in_doubt` and internal, unless it has most of our paragraphs, a comment of this negotiation, or a dated change of ours. Left: another deal's file with most of our paragraphs. "Most" is a guess. |
| turns-1 | A | fixed (our papers-11 fix caused it) | TestTheCommentsOfAnUnmarkedReplyWithAnUntrackedChangeGoOut | See above. An unmarked reply that changes half our paragraphs untracked, and has nothing else of ours, still needs a person. |
| K5 | A | partly fixed | its mark stays | Such a file is still taken, and its words go out as their wording. |
| K8 | A | fixed | TestATypedReferenceIsListedHoweverItWasWritten | Plain, guarded and suggested edits record the meaning at their base. In a 3 MB Word file a plain plan takes 31 µs (was 18), and 26 ms for the first citing of a number, or each citing of one that no clause has. One that names no clause when typed gets its meaning at the next turn. |
| moved-format-1 | A | fixed | TestFormattingThatAMoveHadNotSeenIsKeptOrListed | Listed as `unseen`. A sentence that is cut in one edit and pasted in another is no move. |
| deal-10 (0.3's numbers) | A | fixed | TestANumberThatTheyTypedForAnEarlierBuildIsListedOnceItsClauseMoves | Listed as `unjudged`, unless a stored file shows that Word wrote it. Both cases ran on nodes upgraded from 0.3; the ops part has no test in the suite. |
| deal-14 | A | fixed | TestAMovedNoteKeepsTheMarkOfAnotherNote, TestTheirNewNoteKeepsTheNumbersOfItsList, TestTheMarkOfANewNoteWithinAnotherIsListed | Kept, or a notice. |
| K1 | A | fixed | TestAnotherEditorsChangeToATabOrABorderIsListed | No new notice on 15 files that LibreOffice saved. Borders that a banded table style gives still pass between two editors (in the docs' table). |
| day of saving | A | partly fixed | TestAFileNameOrADateOfAnotherDayIsOneNoticeWithBothValues | Both examples are notices. In a date that is not English any word still passes for the month, as an existing test demands (in the docs). |
| a retry's `to_check` | C | no bug | none | The OpenAPI of 8f8b22d4 says "may be absent for a duplicate". api.md now does too. |
| K13 | A | fixed, within a bound | TestAfterARaceTheHistoryNamesJustTheRivalsThatAMergeWouldHave, TestTheHistoryMissesNoRivalInARace | Exactly a merge's rivals in 15,000 histories each. A race over 100,000 edits after the base, or a suggestion with no base, is still judged by the index; no marked test for that. |
| known-8 | A | fixed while the ends' pins exist | TestTheMiddleOfAnInsertionThatWasAcceptedInFormat8HasTheMarkOnceBothEndsAreGone | The imported file tells. Left, with no marked test: both ends gone before 0.3 converted it. The reading of the file in ops/docs has no test. |
| known-18 | A | open | its mark | Not attempted; the journal says what it needs. |
| outside-3 | C | partly fixed | TestAClauseThatAFieldNumbersByAListHasALabel; TestBugAFieldThatCountsWithTheParagraphsListGivesNoLabel | LISTNUM's three own lists. Not compared with Word. |
| K9 | C | partly fixed | TestLabelsAreSpelledOutInTheirLanguage; TestBugAHighLabelInAnotherScriptIsDecimal | Seven more formats, from our own knowledge and compared with no editor. Left: high numbers. |
| desk-2, desk-10 | A | fixed | TestASettlementBringsBackTheStructureOfItsWords | The server's settlement brings the structure back, in one edit, for every client. With expired history it is only words, and the page no longer asks first. |
| desk-11 | C | fixed | kept.test.ts | Compare lists afresh. |
| desk-12 | A | fixed | TestWhatAPersonRemovedIsListedIfItComesBackWithItsWords | Listed as `removed`. Not done: a guarded move that undoes a `place`. |
| desk-14 | A | partly fixed | TestFormattingThatARewriteHadNotSeenIsKeptOrListed; TestBugAPlainRewriteDropsFormattingThatIsOnItsWayFromAnotherSite | Kept if the site had seen the formatting, listed if it had seen the rewrite. Left: two sites at once. |
| ledger-2 | A | open | TestBugADearerCopyTakesTheIDFromARowThatWasShown | Nothing built. An independent check found no impossibility for the fresh ledger: waiting for Stable is left to try, and needs a new request between nodes. |
| ledger-3 | C | fixed | TestAnErasureEndsItsHoldsThoughItsClientHangsUp | Each node ends erased documents' holds every 2 s. |
| turns-4, turns-5 | C | fixed (our K8 fix caused them) | TestAReferenceThatWasCorrectedOrRightlyTypedIsNotListed | Cost: a real redirection to the next clause, followed by a renumbering that compensates, is unlisted. |
| turns-7 | C | fixed | TestACounterToAnOrdinalNeedNotBeRefused | No 422 for a counter to an ordinal. |
| turns-8, turns-12 | C | fixed | new cases in the tests of dates and borders | Today's date passes; a diagonal border is listed. |
| turns-11 | C | fixed (our moved-format-1 fix caused it) | TestFormattingIsListedOnlyIfItsOwnWordsWereMoved | Only formatting of the moved words is listed. |
| turns-13 | C | fixed | TestAMovedNoteKeepsTheMarkOfANoteThatWeHaveReworded | Its script was not rerun. |
| turns-2 | A | open | TestBugANewNoteIsNumberedAfterThoseBelowIt | Not attempted. |
| turns-6 | C | fixed | TestASuggestionsReferenceToItsOwnNewClauseIsListedIfThatIsRenumbered | The suggestion knows its new clause by the line feed that it writes there. |
| turns-9 | C | partly fixed | TestFormattingOfALineThatWasRetypedAndMovedIsListed; TestBugAMoveOfARetypedLineOfPlainTextDropsFormattingUnlisted | Listed, or kept by plain patches, if either site had seen the other edit. Left: two sites at once. |
| aims-1 | A | fixed (our desk-2 fix caused it) | TestASettlementKeepsWhatItsWordsWereGivenDuringTheConflict | Choosing the original itself still resets later formatting. |
| aims-9 | A | fixed (our desk-2 fix caused it) | TestASettlementsNewFigureIsNotFormattedLikeAnEqualOneElsewhere | New words that only rivals have still take the look of their first occurrence there. |
| aims-8 | A | fixed | TestAStyleThatARewriteHadNotSeenIsKeptOrListed; TestWhatOneSiteTakesBesideARewriteIsKeptOrListed | Kept if the site had seen the style, listed if it had seen the rewrite. Two sites at once is desk-14. |

**Changed tests**

- TestTheHistoryMissesNoEditThatTookEffectBesideASuggestion is replaced by TestAfterARaceTheHistoryNamesJustTheRivalsThatAMergeWouldHave. It compared with a history without races, and so demanded K13's innocent rivals. Same seeds; it now demands exactly a real merge's.
- TestTheHistoryMissesNoRivalInARace also forbids extra names (it takes in K13's marked test). Stricter.
- TestANumberThatWordUpdatedForAnEarlierBuildGoesOnFollowingItsClause: its empty list is now the one after the stored reply has been asked, as a node gives it. The numbers in each edition are checked as before.
- TestWhatAnEditorComputesIsNoChange: "Sept. 2027" in January became "Jan. 2027". TestADateOfTheDayOfSavingIsNoChangeInAnyLanguage: the date sent before "14 stycznia 2027" is Polish, not English. Both old inputs are now notices.

**Noticed and left**

- Seen to fail without the fix: papers-11's unit test, K8's and desk-2's. The marked tests of moved-format-1, deal-10, deal-14, K1, K13, known-8, K9 and outside-3 stood for theirs; we did not rerun their successors without the fix. Not run without it either: the tests of the dates, turns-1, desk-11, -12, -14 and ledger-3.
- Scripts that exit 0, with their controls: papers-11, turns-1, rescue-7, desk-2, -10, -11, -12, -14, ledger-3 (also `--kill`), turns-4, -5, -7, -8, -11, -12, aims-1; aims-9 without its control. The tests of the turns and aims finds were not run without their fixes.
- Differing copies of one edit converge: TestCopiesOfARewriteThatSawOtherFormattingConverge, TestCopiesOfFormattingThatSawOtherRewritesConverge. The simulator has no formatting, so it shows nothing about them. An independent check ran 216 real races, also with a 0.3 node.
- Not run: `-race`, the tag `long`, conformance, Word itself. Ten browser files passed at 15:34.
- All typed references with one number share a record, so a new, right "clause 2" is listed if an earlier "clause 2" went out of date and was deleted, not corrected. Plain edits now make such records too.
- A plain edit that records a reference, and a move in plain text, show as changes of structure in a watch and in the history.
- Not timed: the settlement's reading of the history, and desk-14's comparisons.
- No browser test has the Share button of a comment in doubt, or the three new cards of To check.
- The whole docx suite hit go test's 10 minutes on our three cores, with no failure until then. We stopped the whole api suite unfinished. Both last ran whole at 14:52. `make lint`, core/structure and the simulator's seeds passed just before the last two commits.
- A tester says that outside-tools.md still has "plays one round".

## The last finds

Three more testers took 0cc6daa1 (`tally`, `counsel` and `rota`), and made 11 finds. The first judged 18,165 acknowledged edits and 34,281 reads under 175 faults, with security on and in node groups, and found no loss, wrong text or overspending. Its checker was shown no planted fault, and no record was checked after the last fixes.
Its leads: reads were stale by up to 2.8 s beside pastes at 10 Mbit/s, and on three cores node groups took 7 to over 40 s to become whole after a heal.

| name | rank | state |
| --- | --- | --- |
| dropped-again-1 | C | fixed: `TestANewProcessThatIsBusyIsNotDroppedForTheArrearsOfEarlierOnes` |
| counsel-5 | A | open, with no marked test |
| counsel-6 | A | open, with no marked test |
| counsel-7 | A | open, with no marked test |
| counsel-9 | C | open, with no marked test |
| rota-1 | B | open, with no marked test |
| rota-2 | A | open, with no marked test |
| revision-twice-1 | C | open, with no marked test |
| left-seal-1 | A | open, with no marked test |
| drill-1 | A | gone with the fix that caused it |

A narrower wait for witness-2 was modelled and built, and left out, since no tester or full suite had tried it.

## Not worked on

| name | state |
| --- | --- |
| known-22, known-38 | No fix is possible, by an earlier independent check. They are in the limits. |
| override-new-2, K21, K25, K43, K44 | Stated limits, whose arguments were not checked again. K43 now takes ten minutes of silence. |
| the rest of K52 | Nodes trust each other, and anyone with the public key can forge a backup. |
| L2, L4, L12 to L14 | Not traced. Of L13, renewing certificates once all have expired was tried, and works. |
| F9 | Open. |
| F1, F5 | Mended before 8f8b22d4. |

## Leads of the testers

None of these was repeated.

**Disks and sites**

- Damage over the whole end of the write-ahead log still reads as a torn end.
- While `pacing.narrow` is set, a link that really loses packets repeats nothing.
- `BackupView` counts from a scrub that began before it, so a copy of over 3.5 minutes may be broken off.
- Handoffs with pastes of 4 MB were not tried. A node with a frozen disk did not end until the thaw.

**Requests and the pool**

- The retry of a suggestion said `outdated` after its rejection was acknowledged, twice. `recallState` is fresh only before it says `pending`.
- Two racing copies of one edit named different model calls, and both got `duplicate: false`. The sums were right.
- A fresh ledger got 503 after 6.6 s on a narrow line: `ChargesOp` has no deadline.
- An accept got 503 at another site just after a drain. A large reservation was refused for up to 12 s while a paste filled a line.
- `Tally.Contend` lasts 15 s, so a site that lags for longer may pass a credential's bound on holds.
- A router that refuses both names of the cap without naming the newer fails each call that has no `max_tokens`.
- A restore from different backups at each site may make several cutoffs of shares and lifts.

**Commands and files**

- A second `import --replace` of a large file may get 409. A repeated `earlier 90m --restore` can mean another version.
- The command compares groups by case alone, and nodes also by spacing and accents.
