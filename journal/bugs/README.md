# The state of the bugs of 0.3

Every bug that is known in 8f8b22d4, or that was found while fixing it. Each has an entry in [`in-0.3`](in-0.3), where a few related ones share a file. The other files in this folder are about earlier builds, and some have the same names.
The README's [known issues](../../README.md#known-issues) say what users can meet today.

Rank **A** loses confirmed data, answers wrongly, overspends or leaks. **B** crashes or hangs. **C** breaks another promise.

## What to do next, worst first

1. **Two clusters, and two contents:** what is left of disks-10 (copies-4), and disks-9, for which a costly commit rule is untried. Then override-new-1.
2. **Leaks:** what is left of disks-3, operator-4 and disks-2.
3. **Tables through a negotiation:** turn-cells-2 and reply-again-1 are traced. Then deal-20, K8, deal-14, K1, K2, K5, K13 and K14, and the run of 30,000 negotiations.
4. **Late requests and clocks:** late-attempt-1, late-revocation-1, record-1, K17, K40 to K42, K48 and known-40.
5. **Overload, time limits and memory,** K27 first. These have marked tests, and no fix has been tried.
6. **The leads** at the end, and the tests that are still weaker: W9, W13 and W15.

## How it was checked

Three independent testers took the core, the clients and the operator's tools, and made 25 new finds (`record`, `connectors` and `upkeep`).
One judged 330,000 requests under 333 faults against about 45 of the 136 promises. That load did not show groups-2, -4 or -5 on a build that has them, so it is no proof of their fixes.

Each group of fixes then had a new tester, who also read its changed tests: `copies`, `again`, `files`, `typing`, `stores` and `later`. Many of their finds came from our fixes.
A secure cluster was upgraded from 8f8b22d4 one node at a time under load, on three nodes and on six, with the same answers at every node.

A last independent check read the arguments for "no bug", and the changed tests that nobody else had read. It found those as strict, but for three:

- Two cases of the gateway now expect a refusal after an opening event to be free. That is clients-1, and reasoning that shows nothing before such a refusal goes uncharged.
- A replaced test of the gateway had lost its check that the caller gets an error. That is put back.
- known-40's test now plants the erased text itself, so it shows only that the folder is kept.

**Not run:** `make mutants`, `make model`, `make word` as a whole, and the other suites of F9. Neither Word nor a real provider was tried.
The new rules for old copies, replaced processes and void changes were tested in the simulator and on real processes, but were not modelled first.

## What the fixes cost

Peak with TLS, for 30 s, in three alternate runs on a machine that ran nothing else. The fixed build had the five worst groups, and not the last small fixes.

| | 8f8b22d4 | fixed |
| --- | --- | --- |
| acknowledgement, p99 above the floor, ms | 6.12, 5.78, 6.48 | 5.44, 5.97, 5.79 |
| seen elsewhere, p99 above the floor, ms | 11.43, 11.15, 11.61 | 11.24, 11.50, 11.43 |
| a node's cores | 1.05 to 1.10 | 1.06 to 1.11 |

The new waits and refusals are the changelog's [upgrade steps](../../CHANGELOG.md#upgrading).

## Copies, disks and node groups

| name | rank | state | tests | what holds |
| --- | --- | --- | --- | --- |
| groups-5 | A | fixed | TestANodeThatReturnsKeepsWhatOnlyOneOtherSiteHas, TestACopyThatMayBeOldIsUsedButWaitsForAnOverride, TestNodeGroupsOnNarrowLinesEraseNoCopyThatIsNeeded | An old copy is erased only once two sites are sound in a later view than it ever installed; until then it takes its shard back from a host that cannot join. |
| groups-4 | A | fixed | TestAHandoffBringsThePayloadsOfItsEntries | A successor fetches its payloads from its predecessor (not from a 0.3 predecessor, which lacks the call). |
| disks-1 (K19) | A | fixed | TestThreeCopiesThatTheirSealsShowToBeOldWaitForAnOverride | Three disks that their seals show to be old wait for an override, also when put back twice. |
| disks-10 (K20) | A | partly fixed | TestTwoReplacedSitesWaitForAnOverrideAndTheirOldProcessesAreFenced, TestADisplacedProcessIsNotListenedToAndNoSecondSiteIsDisplaced | Two relocated or blank sites wait for an override; one process a name is listened to; the other is fenced on first contact. Left (= copies-4; TestBugCopiesAtTheirOldAddressesFormASecondCluster; the independent check agrees only that an exact clone is unpreventable, so it is a Bug and no Limit): a copy that starts with its old address cannot be told from a reboot (journal/bugs/in-0.3/disks-10.md, "What is left"). |
| failover-race-1 | B | fixed | TestANodeThatReturnsKeepsWhatOnlyOneOtherSiteHas (neighbour restarts) | The old copy takes the shard back, whatever its host remembers. |
| groups-2 | A | fixed | TestANeighboursBarrierCoversEveryDocumentOfTheShard | A neighbour's barrier covers the whole shard. The script exits 0, and 1 on 0.3 (it is racy). |
| disks-8 (K23) | A | partly fixed | TestAHostThatWakesGivesItsOwnClientsNothingOlderThanItsSiteHasShown | A host that has stalled asks its neighbours before it reads. A host that cannot reach the neighbour is still excepted (protocol.md); that has a marked test. |
| wal-damage | A | fixed | TestOneBadByteInTheWALLosesNoCommitUnnoticedButTheLast | Each commit names one that was synced, so only damage to the very last sync reads as a torn end. |
| core-2 | B | fixed | TestAReplicaOnAFullDiskWritesNothingAndServesReads | Replicas write nothing while the disk is all but full. |
| upkeep-2 | A | fixed | TestAnOldCopyFromAnotherTimelineIsSetAside | An old copy from another timeline is set aside. |
| upkeep-9 | A | fixed | TestOnlyADonorOnTheSameTimelineIsBelievedThatADocumentIsErased | Another timeline's word of an erasure is ignored. |
| upkeep-8 | A | fixed | TestARestartedDiskKeepsTheEndOfItsLogsFromARestoreThatItTookNoPartIn | The unrecorded last commits are set aside too. |
| upkeep-7 | B | fixed | TestAShardThatWasGivenUpIsSetAsideIfEitherOtherSiteHasKeptRunning | One site that kept running is enough. |
| copies-1, -2, -3, -5, -6 | A to C | fixed | see journal/bugs/in-0.3/copies.md | Four needless waits that our fixes caused, and three old disks with only one seal. |
| record-3 | B | partly fixed | TestAJammedLineIsEmptiedAndEachChunkIsSentAgainAtMostOnce, TestAPayloadIsTakenFromAReplyThatWasGivenUp, TestLongPongsAreSpacedOutOnlyWhileTheyAreNotGettingThrough, TestBugAPasteFloodsALineBeforeItIsKnownToBeNarrow | The jam mostly clears, in 13 to 37 s where 4 would do; with a queue of 1 s it had not after 48 s. |
| upkeep-6 | B | open | TestBugAnOldTableBringsBackMovesAfterARestoreUnderSlowClocks | The shards still wait. |
| override-new-1 | A | open | TestBugAnOverrideGivesUpALedgerRowThatTheLastSiteHadNotCopied | Read only, no attempt built: history lacks a row's day and log place. |
| K26 | B | open | TestBugASiteThatHasOnlyLimpedCannotStandInForALostOne | Shown in the simulator only. Not retiring would move the wait to a survivor's reboot. |
| copies-4 | A | open | TestBugCopiesAtTheirOldAddressesFormASecondCluster (the like case; mark `disks-10`) | Two clusters still form if the third site has moved too, or the copy is from 0.3. |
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
- `askOtherSites` (ops/past/elsewhere.go) sets no mark (a lead of groups). `Docs.Inherit` carries pending erasures over a snapshot from another timeline. `mayBeOld` is only in memory between the claim and the opening. All by reading.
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
| page-15 | C | partly fixed | kept.test.ts | A raise by a length is still pasted plain (marked). Otherwise vertical-align and display are read; hidden rows and spans stay out. |
| screens-5 | A | fixed | rights.test.ts | Typing that may no longer be saved is set aside. |
| page-5, page-14, page-17, page-7 | C | fixed | suggested-moves.test.ts | A suggested move is one suggestion with its structure; typing over cells is one; redo works; no false conflict in a moved clause. |
| page-16 | C | fixed | kept.test.ts | A name that would lose a letter is refused. |
| screens-6 | C | fixed | kept.test.ts | Ctrl-Z puts the removed item back on the list, and the history has its words as the reason. |
| typing-1, -2, -3 (second tester) | A, A, C | fixed | pending.test.ts, built-on.test.ts | A drag from the edge of pending words is refused; part of a word does not return to a changed word; a refusal ends with its suggestion. In the journals of screens-1 and page-1. |
| screens-4, access-10 | C | fixed | rights.test.ts | The page clears when it may not be read; Sign out stops other tabs storing drafts. |
| smaller faults in screens | C | fixed | kept.test.ts | Place here says what it needs; the formatting card quotes its words. |
| typing-4, -5, -7, -8 (second tester) | A, A, C, C | fixed; -5 partly | unsent.test.ts, built-on.test.ts | A lost removal or formatting is set aside (typing-4.mjs times out, as it waits for "saved" although its verdict accepts that). A rival carries her words, unless they have a line end or go on from an edit in flight. A distant copy keeps its note. An undo with nothing left says so. |
| typing-6 (second tester) | C | open | pending.test.ts (marked) | Caused by the screens-1 fix: one attempt failed. |
| K12 | C | open | kept.test.ts (marked K12) | Not attempted. The marked test shows only the cut that is pasted after a reload. |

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
- Leads not taken: "£" in the Symbol font is pasted as "£"; offline Replace in unsaved bold.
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
| K5 | A | partly fixed | TestAFileOfAnotherDealIsNoReply; TestBugAnotherDealsFileThatHasNoPropertiesIsRefused | Refused by its date of creation, Word's ID or comments on other words. A file with none of those is taken, as CONTRACT.md needs. |
| disks-4 | A | fixed | TestAChangeThatLeavesTheWordsIsListedWhereverItLies, TestAChangeOutsideTheParagraphsIsListed, TestARandomChangeToAnyPropertyIsListed | Every property counts unless survey/saving.go excuses it. |
| deal-3 | A | fixed | TestAChangeOutsideTheParagraphsIsListed | A notice; not taken over. |
| deal-4 | A | fixed | TestABulletThatTheyTickIsTakenOver | Suggested and taken, also in Wingdings. |
| deal-5 | A | fixed | TestAChangeThatLeavesTheWords... | Equations are compared with their structure. |
| deal-6 | A | fixed | the same | A notice with both addresses; also a removed link. |
| deal-7 | A | fixed | TestAChangeOutsideTheParagraphsIsListed | Only a page field's number is left aside. |
| deal-11 | A | fixed | TestAnUndecidedInsertionThatComesBackOtherwiseIsANewSuggestion | A new suggestion takes its place. |
| deal-12 | A | fixed | the same | The old ID is closed. |
| reply-field-1 | A | fixed | TestAnyNewDateOrFileNameIsOneNoticeWithBothValues, TestASumInAPageAndALockedDateAreSuggested | Only one number of up to five figures in a page field passes. |
| reply-field-2 | C | open | TestBugADateThatWasComputedInItalianIsListed | A recomputed date is one notice in every language, never a change to the text. It still counts as untracked. The independent check calls that weaker. |
| K1 | A | partly fixed | as disks-4; TestBugAnotherEditorsChangeToTheFillOfAShapeIsListed | Styles, new shapes, page colour and embedded files are listed. A sent shape's fill is not, if their file names another editor. |
| K2 | A | partly fixed | TestARandomChangeToAnyPropertyIsListed; TestBugOurChangeOfFontGoesOutTracked | Theirs are listed, but not taken over; ours go out untracked. |
| outside-1 | A | fixed | TestEveryReaderShowsWhatWordDoesWhereverItLies, TestParagraphsAndRowsInSeveralFormsAreInTheTextOnce, TestAnEarlierImportWithWordsInSeveralForms... | Requires, prefixes, `on`, symbol fonts by style. Earlier imports keep their objects, and are not listed To check. UTF-16 is still 400. |
| outside-2 | C | fixed | TestAPictureGoesOutForSigningWithoutItsOwnNotes; formats/picture | PNG, JPEG, GIF, TIFF, SVG. Not EMF or WMF. |
| outside-3 | C | open | TestBugAClauseThatAFieldNumbersHasALabel | Not attempted: Word's rules could not be checked, and labels drive references. |
| K9 | C | partly fixed | TestLabelsAreInTheScriptThatWordUses | The usual scripts (10 agree with LibreOffice, the others are unchecked). Rare ones and notes by page stay a limit in structure.md; the first has a marked test. |
| files-4 | A | fixed | TestOurExportIsNoReplyEvenOnceItsSuggestionsAreRejected | Known by names and by an export's IDs; what is left is under disks-2. Any unmarked default export with new suggestions now needs `force`, also the other side's. |
| files-5 | A | fixed | TestWhatOurDraftDoesNotShowLeavesByNoWay, TestEveryReaderShows... | Hidden controls, smart tags and other forms lose their words. |
| files-7 | C | fixed | TestAFileOfAnotherDealIsNoReply | Taken if it has only tracked changes. With a new date, no mark and untracked changes, it needs `force`. |
| files-12 | C | fixed | only the tester's script | A note's mark is not compared across editors. |

Figures:
- A save in LibreOffice, 11 real files (the twelfth does not open there): 7 give no notice, 3 give one, 1 gives three.
- 1,350 random changes to any element or attribute: 22 moved a pixel in LibreOffice unlisted (measured before two of them were mended). So issue 54's "whenever" is not fully met. TestNearlyAllThatLibreOfficeShowsOtherwiseIsListed (`make word`) allows 10% for each file.
- 330 random negotiations: 3 had a needless notice (nasty/19, adeu-threaded-comments/19, powertools-complicated/18), so `-turn-seeds 20` fails on those too. Six other seeds failed without our change.
- 1,500 negotiations on a table: 4 have a needless notice; 12 fail in other ways, which we did not trace.
- A reply of 3 million characters takes 2.4 s instead of 1.9 s on three cores.

Seen to fail on 8f8b22d4: the tests of the leaks, disks-4, deal-3 to -7, the fields and outside-1. Not run without their fix: those of screens-8, deal-11, deal-12, outside-2, K9 and the testers' finds.

**Changed tests**

- planted_test.go: TestOnlyAnotherDocumentsMark... moved into TestAFileOfAnotherDealIsNoReply. The embedded document's notice has other words.
- clean_test.go, TestACleanExportHasNothingThatNoReviewerCouldRead: the shown Choice is now in the text, and public; an unknown element takes its place.
- planted_within_test.go: a new date is one notice, where it was nothing (recomputed) or a suggestion (words). The two TestBug tests of the fields are replaced.
- the independent check read all these, and found the last weaker.

**Noticed and left**

- `-tools`: TestByOutsideTools/docxodus-xref-footnotes and TestTurnsByOutsideTools/nasty fail, also on 8f8b22d4.
- This LibreOffice dropped the equation of a real file, so equations were not compared across a real save. Word itself was never tried: its own saves may give needless notices.
- The browser tests of negotiation and Word files pass. Not run: lint-web.

## The file for signing, and history

"Outlast" is `TestDecisionsOutlastFurtherFilesAndReverts` (front/api, real nodes). The other tests are in formats/docx unless said.

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| deal-19 | A | fixed | TestANumberThatWordUpdatedGoesOnFollowingItsClause, TestANumberThatAnEarlierBuildAcceptedIsListedOnceItIsWrong, TestAReferenceIsRightOrListedWhateverIsDecided | A number that Word updated follows its clause. One that 0.3 accepted is listed once wrong. |
| deal-9 | A | fixed | TestTheirNewReferenceFollowsItsClause | A reply brings the bookmarks that it refers to. |
| deal-10 | A | fixed | TestANumberThatTheyTypedIsListedAndNeverOverwritten | A number that is not its target's in their file counts as retyped. |
| deal-13 | A | fixed | as deal-19 and -9 | References in notes stay fields, pending or accepted. |
| deal-20 | A | partly fixed | TestAReferenceFollowsItsClauseWhereverItStands, TestAnUnrecordedReferenceGoesOutWithItsClausesNumber; TestBugAnUnrecordedReferenceIsNotListedOnceItsClauseHasGone | Fixed for new imports. In a document that 0.3 imported they are renumbered, but never listed. |
| deal-8 | A | fixed | TestAnAcceptedChangeInAFieldGoesOut | The accepted choice goes out, as plain words. |
| screens-2 | A | fixed | Outlast; web/browser/negotiation.test.ts | 409 `unsettled` quotes what would go, until `replace=true`. |
| deal-16 | C | fixed | Outlast | Also for a file that was saved again, or has further changes. |
| deal-1 | A | fixed | TestARestoreGivesBackAnyVersionOfANegotiation | A restore takes back later acceptances. |
| deal-21 | A | fixed | TestAReferenceFollowsTheirBookmarkAndNotALookAlike | Bookmarks end where their file has them, also after their move of a clause. |
| K8 | A | partly fixed | TestAReferenceThatTheyTypedIsListedIfItsClauseGetsAnotherNumber, Outlast; TestBugAReferenceThatWasTypedSinceTheLastTurnGoesOutOfDateUnlisted | Turns and replies record typed references. One typed and renumbered with no turn between, or wrong in its file, is still unlisted. |
| deal-14 | A | partly fixed | TestAMovedNoteKeepsItsScriptsReferencesAndLinks; TestBugAMovedNoteLosesItsPictures | The script passes. A moved note still loses pictures, fonts, colours, other fields and marks of other notes. |
| deal-2 | A | fixed | TestARestoreLeavesTheirUndecidedChangeInANote | A restore carries pending changes into the old note. |
| K3 | A | fixed | TestATurnSaysWhichUndecidedChangesItWouldReject, Outlast | By a refusal, as CAUSES.md proposes: the turn is 409 until the change is decided, or forced. |
| screens-10 | C | fixed | TestATurnSaysWhichUndecidedChangesItWouldReject | The preview's `overruled` names them, and the page shows them first (that section has no browser test). They still count as rejected, as CONTRACT.md says. |
| deal-15 | A | fixed | Outlast | A revert sees through a reply's proposals in a note. |
| deal-18 | A | fixed | TestTheirMoveOfANoteThatWeRewordedIsOutdated | Both halves of the move are outdated. |
| deal-17 | C | fixed | TestTheSameWordsOnAnotherClauseAndDayAreAnotherComment | Another date and another paragraph make a new comment. |
| screens-7 | A | partly fixed | TestTheirCommentGoesBackOnTheWordsThatItWasAbout; TestBugACommentOnTheirPendingClauseIsListedAsOneWhoseWordsAreGone | Files have the comment on their new words, or by the note's mark. The page's card still says "words that are gone" while their clause is pending. |
| screens-9 | C | fixed | TestATurnKeepsBracketsTogether | Brackets stay in pairs. "one percent (1%)" is still two cards, as any two changes with a word between. |
| turn-cells-2 | A | partly fixed | TestTheLawsOfANegotiationHoldInATable (seed 2949); TestBugTheLawsHoldInATextThatIsMostlyATable | All 7 seeds traced, to three causes; 1 fixed. We did not build the stored IDs: by the traces they would mend none of the 7. In three, the test's reader and ours disagree on a cell's tracked last end. See the journal. |
| reply-again-1 | A | open | TestBugAFileThatComesAgainCanChangeTheList | Traced, not fixed: mostly we have written in a cell that they would delete, and their guard does not cover it. A repeated reply is covered by deal-16. |
| K15 | A | fixed | core/sheet: TestConcurrentPaintsByOneAuthorAreTakenBackWhicheverWon | Both orders are reverted. |
| K14 | A | open | core/history: TestBugARevertDoublesWordsThatWereRetypedToOneSide | Not attempted. |
| K13 | A | open | core/history: TestBugTheHistoryNamesInnocentRivalsOfAnOldSuggestion | Not attempted. |
| K7 | A | fixed | TestTheNotesOfASuggestionFollowItInTheFile | Notes follow a suggested move or copy in the file. Columns stay a comment, and bookmarks stay behind in Word. The count of 274 was not run again. |
| K6 | C | no bug | none for the large case | 503 means "unknown", and a retry gets 200. A second try under a new ID now changes nothing. An independent check ran it, and agreed. |
| K4 | C | open | TestBugATableAtTheEndOfACellLeavesAnEmptyParagraph | Not attempted. |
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
| K10 | C | open | TestBugAPlainEditCannotAddAFirstRow | Marked only. |
| K11 | C | open | TestBugAParagraphThatIsSplitAsItBecomesACellTearsItsTable | Marked only. |
| known-5 | C | open | core/text: TestBugAConflictCutsALongInsertThatHasBeenChanged | Marked only. |
| known-15 | C | open | core/text: TestBugAnOldJoinedConflictForgetsTheIDsOfItsMiddleParts | Marked only. |
| known-8, known-18 | A | open | their existing `known.Limit` tests | Not touched. |

**Changed tests**

- front/api `checkTurns`: a second file for turn 1, which drops a pending change, expected 201. It now expects 409, then 201 with `replace=true` (screens-2). Its helper `edited` also edits footnotes.xml.
- collate `TestHunksAreWhatAPersonWouldMark`, docx `TestWhatWeChangedSinceStaysAndOutdatesTheirChange`: expected "thirty (30→sixty (60", which is screens-9. They now expect whole brackets.
- core/sheet mutant "a look is taken back only if…": same mutation, on the reworded line. Built, and still caught.
- Seed 2949 moved from the marked test of turn-cells-2 to the passing one.
- docx helper `restoreAt` calls `rewrite.Restore`, as the product now does. web/browser/negotiation.test.ts has one more step.

**Noticed and left**

- A locked (`fldLock`) reference in a note or a header is neither renumbered nor listed. An existing test demands that it stays.
- A `REF` to a bookmark's words that they retype stays a field in a turn, so updating fields would bring the old words back.
- By reading: a plain (merge) move that is concurrent with formatting drops it, as connectors-11 did. An `if_unchanged` answer still has no `to_check`.
- By reading: their update of a note's reference that we had sent renumbered comes as an outdated suggestion. The reference itself goes on following.
- Accepting their insertion in a clause that we have moved opens a conflict with the move.
- 3,000 negotiations on a table, on an earlier state of these fixes: 59 fail. 33 are notices from the new comparison (width, indent, font) for properties that nobody set, since mostly mended. The other 26 are as many as before.
- rounds.py, seeds 5000-5047: 44 pass. 5039 and 5045 are what is left of deal-14. 5009 (our note, added within their pending deletion, ends behind their new words) and 5020 (probably the checker's mask) fail on 8f8b22d4 too. So does `adeu-threaded-comments/seed8` with `-turn-seeds 12` (one line break too many). 5009 and seed8 have no marked test.
- Not done: W9's dropped cases, L1, L3, L5, and deal's other leads.
- Issue 54's 30,000 negotiations were not run. Word itself was not tried.
- Not seen to fail without its fix: TestATurnSaysWhichUndecidedChangesItWouldReject, which does not compile there. K3's case in Outlast does fail there.

## Retries, access and clocks

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| core-1 | A | fixed | TestEveryWriteKeepsItsIDFromColleaguesAndKnowsItsRetry | Every planned write goes through docs.Write: its ID is looked up, at a fresh replica, before any 4xx. Counter, restore and the counter's quotation too (CAUSES 6). |
| access-1 | A | fixed | same | Turns and replies check the ID's owner; the test takes its routes from the table. |
| operator-2 | A | fixed | TestAReplaceThatAnEarlierBuildMatchedOtherwiseKnowsItsRetry | The script's cases get 200. Left: a 0.2 request with a field in the wrong case still gets 400; `move_object` was not tried. |
| core-4 | A | fixed | TestAReplaceAcrossALineEndIsKnownThoughItsBaseIsTooOld | An old replace is compared by its words, not its length. |
| renamed-1 | C | partly fixed | TestARetryUnderAnotherRealNameIsKnownThoughItsHistoryHasExpired | `duplicate` once history and base are both gone. Left, with a marked test of the first: 409 if the base is still usable (retention under 7 days) or the document is erased; 503s in a batch of many reused IDs. |
| disks-9 (K22) | A | open | TestBugTwoContentsUnderOneIDOutliveTwoReboots, TestNoRuleCanChooseOnceTwoSitesHaveRestarted | The model shows that no view-change rule can choose. A fix needs a new commit rule (a second sync per ack, or a pause per silent site); not built, so the independent check holds that step 6 is not met. CONTRACT.md allows both, charged once, so the checker's excuse stays. Listing the pair as a conflict needs a format. |
| disks-7 (K47) | A | fixed | TestAChangeIsConfirmedOrVoidOnceItsMakerIsShutOut, TestAShareThatOnlyItsWitnessHasIsVoidOnceItsMakerIsRevoked | What a maker had not got confirmed is void for ever once they are shut out. Checked by a seeded test on virtual time, not in check/model. |
| disks-6 (K49) | A | fixed | TestNoDecisionChangesTheTextAfterItsAskerIsShutOut, TestOnlyTheEntriesOfALapsedCallerAreWaitedFor | A confirmation waits for entries and decisions under way. |
| K50 | A | no bug (writes) | TestANodeThatMissedARevocationTakesNoRepairFromItsHolder | retire/override were already refused; docs corrected. The status is still shown, like a stale read. |
| K48 (writes) | A | partly fixed | TestBugACutOffSiteTakesAWallFromARevokedAdministrator | Nothing of it outlasts the heal. Until then the cut-off site enforces it. |
| late-attempt-1 | A | open | TestBugAnAttemptThatArrivesWithoutItsHangUpUndoesALaterChange | Needs a required If-Match, against CONTRACT.md. W7's case is back. |
| late-revocation-1 | A | open | TestBugALateRevocationThatNamesNoVersionEndsANewCredential | The same. |
| K46 | A | fixed | TestAReadsRecordIsOnSomeDiskOrTheReadFails, TestNoWordsAreShownWithoutARecord | A read needs its record on some disk. Refusals wait for theirs (no test of its own). Counting beyond a rate stays as a bound. |
| access-2, -3, -4, -5 | C | fixed | TestAWallsRecordHasAllItsTerms, TestARefusalByTheHostOfABatchedEditIsRecorded, TestAnExpiredCredentialIsRefusedInItsHoldersName, TestWhatAToolOpensIsRecordedWithItsCallersAddress | The records have what is promised. |
| access-9, -6, -8 | C | fixed | TestEachCredentialOfOneLoginIsListedOnce, TestAWallAndARevocationNameASiteThatIsCutOffAndCanBeAppliedThere, TestAnEditorWhoReadsEveryDocumentSeesTheLedger | |
| known-40 | A | open | TestBugStoreThatWasSetAsideKeepsErasedText (as before) | Not attempted: erasing in time risks the last copy. |
| groups-3 | C | fixed | TestANameIsTakenOnlyIfItsDocumentStillExists | 404 if the document is gone. |
| core-5 | C | open | TestBugACutOffSiteGivesNoLegalHoldEvenToWhoeverAcceptsAStaleOne | Our fix caused stores-3 and is undone. api.md now says that a legal hold is always fresh. That is only a weaker promise. |
| again-1 | B | fixed | TestAChangeIsConfirmedOrVoidOnceItsMakerIsShutOut | A void bar bars nobody. |
| again-3 | A | fixed | TestAnotherReplaceUnderAUsedIDIsNoRetry | Body, cost and exact words are compared. |
| again-11 | B | fixed | TestASlowSiteKeepsNoRevocationFromBeingConfirmed | Dropped replicas are not waited for. A very slow site still costs 503 until it is dropped. |
| stores-2 | A | fixed | TestNodesThatAreShortOfRoomAreStillAsked | A failing peer is asked, and only not waited for. |
| stores-3 | A | fixed | TestACutOffSiteGivesNoStaleLegalHold | By undoing core-5. |
| K51 | C | open | TestBugARevocationIsNotConfirmedWhileOneShardCannotBeWritten | To confirm would be false. |
| K16 | C | open | TestBugTwoSuggestionsUnderOneIDCannotBeAccepted | Follows from disks-9. |
| record-2 = connectors-6 | A | fixed | TestTheRetryOfAResolutionThatChangedNothingUndoesNothing | A key is recorded even if nothing changes. |
| upkeep-1 | A | fixed | TestADiskFromBeforeARestoreLetsNobodyIn | Shares and lifts that a restore gave up are void. Not for records that 0.3 made. |
| record-1 | A | partly fixed | TestAHostThatWakesDropsAnEditThatItsNeighbourGaveUp | The paused host's case is fixed. A copy held back by the network, or already in the host's hands, can still follow a 429. |
| upkeep-3, upkeep-4 | A, B | fixed | TestStalenessCountsTheWaitForTheRecord, TestAHungDiskKeepsNoOtherSiteFromGivingTheAuditLog | |
| record-4 | C | fixed | TestASilentSitesExpiredHoldIsFreedSoon | An expired hold hurries the drop of its keeper. |
| core-6 | C | fixed | TestAHoldsEndIsRememberedWhileASlowClockSetsTheTime | |
| K17 | A | partly fixed | TestNothingExpiresEarlyWhenAllClocksJumpAhead, TestBugDataExpiresEarlyAtANodeThatStartsAmidFastClocks | A running node ignores a jump of all clocks; one that starts amid it does not. Package tests only. |
| K40, K41, K42 | A, B, A | open | TestBugTwoWrongClocksOpenASecondDaysPool, TestBugADateThatTheClocksReturnToLosesTokens, TestBugACallWhoseReportWasLostBecomesAnOverrun | K40 is the contract's rule; the others need a format. No fix tried. |
| K45 | B | open | none | Not reproduced; no quick, certain test. |
| K52 | A | open (authority), no bug (token) | TestBugTheAuthorityCanVouchForAnySite, TestACredentialInAURLIsInNoLog | Name constraints would stop nodes being added under new names. |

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
| later-4 | A | open | `TestBugFiguresTypedAtABookmarksStartLeaveItsRepeatUnlisted` | Not attempted. |
| later-5, later-6 | C | open | `suggested-moves.test.ts` | From the fix of page-5, which stays since its bug was worse. |

**Changed tests**

- api `TestASuggestionComesBackWithItsWords` demanded page-7's false conflict. It now demands none just where the words moved with both neighbours, and one everywhere else.
- gateway `TestOnlyACallThatTheModelNeverBeganIsFree`, `TestAResponseIsChargedItsLastUsageOrElseInFull`: a refusal after only an opening event now costs 0; a new case demands the hold after reasoning.
- gateway `TestReplayedThinking…`, `TestThinkingThatFills…`: their usages now have input.
- gateway `TestAHoldWithAnUnknownOutcomeIsCancelledAtOnceAndAgainLater`: replaced by three tests in strays_test.go.
- mcp `TestAnAgentCanShareWithholdAndDeleteItsComment`: the late retry still changes nothing, and is now told so.
- verify/calls planted bugs: follow the moved code. sign-on.test.ts: the group's field, and more steps.

**Noticed and left**

- Go's `Revert` and `Receive` do not return their ID with an error. TypeScript's signal does not reach the attempt in flight.
- There is no one table of tests over every client, write and fault.
- A provider that obeys neither cap is still called. No real provider was tried.
- A share in the wrong case still misses a person who has never signed in.
- Most of these tests were not run against the code before the fix. Their scripts showed each bug there.

## Time limits, overload and memory

| name | rank | state | tests | what holds, or is left |
| --- | --- | --- | --- | --- |
| K27 | B | open | TestBugAnOverloadedNodeAcknowledgesAlmostNothing | An overloaded node acknowledges almost nothing. It runs three real loops and their replicas on virtual time. Each entry costs its loop 0.5 ms, some seven times the real cost, in 4 shards for 64. `TestALoadBelowTheCeilingIsAcknowledgedWithOrWithoutTheThirdSite` is the control. |
| K28 | B | open | TestBugACrowdOfHandshakesLetsNobodyIn | A crowd of TLS handshakes lets nobody in. On virtual time, clients dial at twice the rate that the node can answer, and wait 5 s. None of the last 400 gets in. The flapping of links is not shown. |
| K29 | B | open | TestBugTwoOverloadedSitesAcknowledgeAlmostNothingWhileTheThirdIsAway | With one site away, overload stops the other two. Offered twice their ceiling, the two acknowledge 0% of it. That the third site cannot rejoin on three cores is not shown. |
| K30 | C | open | TestBugWritesWaitForHistoryIfASiteReturnsWhileTheThirdIsAway | Writes wait for history if a site returns while the third is away. After 40 MB of edits, on a simulated line of 5 MB/s, the returning site acknowledges after 1.1 s with the third site up, and after 16.7 s without it. The refill of a million documents is not shown. |
| reset-return-1 | C | open | TestBugAReceiverOnOneCoreIsTakenForAFullLine | A receiver on one core is still taken for a full line. It has three times the delays of the passing test. In 13 of 200 seeds, 16 MB take over 3 s on a line with no limit. |
| stalls-4 | C | open | TestBugAReturningSiteCopiesOldVersionsBeforeItShowsTheText | A returning site's own copy takes over 3 s. On a simulated line of 5 MB/s, a wiped site has a 3 MB text after 1.4 s. After 20 MB of rewrites, a text of that size takes 9.1 s. |
| K18 | B | open | TestBugASiteWithoutTheIndexAnswersNothingUntilItHasAllOfIt | History and reverts get 503 while no site has the index. It counts the jobs that the first query waits for: 24, where a request has time for three. The wait of a refilling replica's ledger is not shown. |
| K24 | B | open | TestBugASiteThatIsCutOffAfterAnotherAnsweredForItServesNoRead | A site that is cut off after another answered for it serves no read. On real processes, nobody edits the document, so the host has the very text that was given. Lists are not shown. |
| K31 | C | open | TestBugAStartReplaysMoreThanABusyCoreCanInTime | On busy cores a start takes twice its limit. It counts the entries that one shard must replay, and prices 64 such shards at the measured 26 µs an entry: 8 s. It times no start, and does not show late answers. |
| K33 | C | open | TestBugASlowLinkIsNotRoutedRound | A slow link is not routed round. It asks the link policy for its route. Staleness as packet loss begins is not shown: that needs the kernel's TCP. |
| K34 | C | open | TestBugOneClientsReusedIDsPauseTheOtherDocumentsOfItsShard | One client's reused IDs pause its whole shard. In the simulator a bystander's edits take 400 ms for 160. The crash loop is the worse part, and did not show: in 60 seeds, with lives of 0.3 to 2.3 s, no guarded edit took over 1.2 s after the first 10 s. Only the first two crashes of a loop paused one, for up to 1.9 s. The frozen node is not shown. |
| K35 | C | open | TestBugEditsAreRefusedWhileAnUpgradeConvertsTheirDocument | Edits are refused while an upgrade converts their document. It keeps the conversion's job from a core for 5 s of virtual time. The smaller parts are not shown: a stop that outlasts `--stop-within`, a handed-over edit's missing `overlap` and `to_check`, a backup that a move breaks off, and a drain that a restart forgets. |
| operator-3 | C | open | TestBugNamingAVersionFailsIfEachOfItsWritesWaitsALittle | A restart in a node group makes other nodes refuse to name versions. Links of 400 ms each way stand in for the moves' waits, so that it is certain. An edit then succeeds, and naming a version gets the tester's very answer. No node restarts in it. |
| stalls-6 | C | open | TestBugTheContractItsReplayAndWaitingClientsPassTheLeastBudget | A starved node passes the least memory budget. It adds up what the three are allowed at once: 190 MB of a heap of 173. It measures no process, since a peak of resident memory is not certain. |
| K36 | C | open | TestBugPipelinedHeadersPassTheConnectionsShare | Pipelined headers pass the memory budget. Ninety connections count for 2.9 MB of a share of 4.2, and keep 6.9 MB alive. Walls, shares, revocations and reported debts are not shown. |
| K37 | B | open | TestBugOneCredentialTakesAShardsLastPlacesAcrossRestarts | One credential takes a shard's last places across restarts. Over 30 restarts, one credential takes all 100 places. The disk's count has the same cause, and is not shown. |
| K38 | B | open | TestBugAStrangersHandshakesKeepANewClientWaiting | Strangers' handshakes keep a new client waiting. On virtual time, after 8 s of hellos at twice the node's rate, a new client does not get in within 5 s. Slow connections are not shown. |
| K39 | C | open | TestBugEachNameForOneTextTakesItsWholeSizeOnDisk | The disk never levels off. Twenty names for one text of 1 MB take 21 MB on a real node's disk. The audit log, the IDs and the slow search of a million titles are not shown. |
| K32 | C | open, NOT shown | none | 900 simulated and 15 real trials of its faults: worst 1.96 s and 1.6 s. Taken out of limits.md. |
| known-31 | B | open | TestBugAnIndexThatAFloodHasOutrunNeedsALongReplay | As before; it showed. |
| known-32 | B | open | TestBugASiteThatIsCutOffDuringARefillServesNoRead | Its mark is known.Bug again; it showed. |
| flood-1 | C | open | TestBugAFloodNeedsMoreMemory | As before; it showed. |
| K53 | C | fixed | none (a document) | Only known-22 and known-38 are known.Limit. override-new-1, known-40, known-8 and known-18 are known.Bug, and their tests TestUnfixableX are now TestBugX. |
| K54 | C | partly fixed | none (documents) | About 90 stale test names are mended. performance.md still has old figures. |
| W1, W3, W4, W6 (export), W11 | | put back | journal/changed-tests-of-0.3.md | |
| W2, W5, W6 (rest), W12 | | as strict | the same | W5 and W6 by reading; W2's old test passes too. W8 has its marks again. W10 was not read again. |
| W13, W15 | | still weaker | the same | No test judges a return on crowded cores. W15's mutant is killed; its memory limits and quick jobs are not put back. |
| F6 | | partly fixed | | override-new-1 and known-40 are certain. stalls-4's two stay racy, but fail on a wrong text or at 10 s, and a certain test is beside them. |
| F7 | | fixed | | None skips. Three use planted builds; the audit test repeats its set-up up to 8 times, then fails. |
| F8 | | open | | They still skip without the right to mount, the earlier commit or the traces. The runner lists each skip with its reason. |
| F2, F3, F4 | | open | | Not worked on. |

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

## Not worked on

| name | state |
| --- | --- |
| known-22, known-38 | No fix is possible, by an earlier independent check. They are in the limits. |
| override-new-2, K21, K25, K43, K44 | Stated limits, whose arguments were not checked again. K43 now takes ten minutes of silence. |
| the rest of K52 | Nodes trust each other, and anyone with the public key can forge a backup. |
| L1 to L14 | Not traced. Of L13, renewing certificates once all have expired was tried, and works. |
| W9, W14, F9 | Open. |
| F1, F5 | Mended before 8f8b22d4. |

## Leads of the testers

None of these was repeated.

**Disks and sites**

- `purgeOldCopy` and `keepErasingGivenUp` take erased names from the site's host without comparing timelines, which is upkeep-9's mistake.
- Damage over the whole end of the write-ahead log still reads as a torn end.
- While `pacing.narrow` is set, a link that really loses packets repeats nothing.
- History goes on expiring while a restored cluster is closed, before later legal holds have been made again.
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

- `quillmesh comments` calls an external reply internal while its comment is, so sharing the comment sends it unannounced.
- A second `import --replace` of a large file may get 409. A repeated `earlier 90m --restore` can mean another version.
- The command compares groups by case alone, and nodes also by spacing and accents.
- A page field in the body may go from 1 to 99999 unlisted.
