# known-2: edits that met unseen were mixed, and no conflict was listed

Found by an independent check of f9f5be0.

## How it showed

A suggestion of 250 for 100 was accepted after somebody had typed a 0 behind it, and the fee was 2500. And with one author's two edits in flight, one deleting `[]` and one inserting 45 between the brackets, another's 60 gave "6045 days".

## Cause

A person's accept was an edit on the deciding site's newest text, which had seen everything. And two patches met only if they had a neighbour or a deleted character in common.

## Fix

- A suggestion is accepted on its author's base, as a rewrite is. The deciding site has that base decoded if it is cold; it used to treat a cold base as too old, for settlements too.
- Once the base is too old, no conflict can be listed. A suggestion now has two more pins for each range, which stay with the characters beside it. If those show an edit that touches its patches, it is outdated.
- A patch also meets one whose neighbour lies between its own, deleted in its base (`text/claim_cover.go`). It leaves no claims for that: whichever is applied later looks for the other.

A Word file's tracked change has no base, so it has those two pins too.

## Tests

`TestEditsThatMeetAreListed` and `TestATrackedChangeConflictsWithWordsThatItsAuthorNeverSaw` on real processes; `TestAnAcceptedSuggestionNeverMeetsAnEditUnseen`; `TestAnInsertBetweenDeletedNeighboursMeetsOneAtThatPlace`, in both orders and across a purge; and the text's model, which has the new rule.
The simulator holds runs with reviews to promise 8, and requires a conflict where an insert lies in words that the other had seen deleted. Random edits hide that case among other conflicts, so `TestReviewsAndConflictsOfNearMisses` aims at it.
`make mutants` takes each of the three rules out, and seeds 2, 4 and 5 catch them.

## Cost

- A suggestion has seven pins where it had five. Accepting two authors' suggestions that touch lists a conflict. On a base that is too old, accepting one outdates the other, even if they have one author.
- `BenchmarkPeak -age 150000` went from 2.57 s to 2.60 and 2.92 in two runs, and with one author from 2.25 to 2.48, on a crowded machine.
- An author's stale insert into their own deletion of 3 MB in 100,000 patches takes 7 ms to merge, where it took 0.006. That time is charged to them.
- Formats: a logged edit has a flag that says which rule it goes by, so that sites agree on the edits of format 8 whether they replay them or have them in an image.

## Found by an independent check

Three cases were left, and are now closed.

- With three inserts of one author in flight at one place, somebody who had seen the outer two wrote beside the middle one unlisted. A patch now also covers one that opens between its ends and straddles its words (`text/claim_straddle.go`).
  `TestAnInsertBetweenTwoOfThreeInFlightMeetsTheThird` has both orders, and places that must not be listed. The text's model has the rule.
- A tracked deletion or replacement that touched another was applied unchecked. Each now has a rank, and margins around its group: `TestATrackedChangeThatTouchesAnotherConflictsOnlyWithUnseenWords`.
  An insertion also took another group's words for its neighbour once all between them was deleted: `TestATrackedInsertionDoesNotTakeAnotherGroupForItsNeighbour`.
- A suggestion of format 8 has no margins. If it has no usable base, the history is asked what lies beside it before an accept is logged: `TestASuggestionOfFormat8ConflictsWithUnseenWords`.
  That accept is 503 while the index is made, and takes up to eight searches for each range.
  An edit that arrived between that check and the decision was not seen. The request now says which version was checked, and lapses if anything has come beside the suggestion since, so its person gets 503 and sends it again:
  `TestAnAcceptOfFormat8LapsesIfAnEditComesBesideItAfterItsCheck` (removed in 3f84afa9). So of such suggestions that touch, and are accepted at the same moment, all but one may need sending again.

The margins also outdated a suggestion for its own author's words, which never conflict with it. They no longer do if those words lie between a margin and the patch: `TestAnOldSuggestionIsOutdatedOnlyByAnotherAuthorsWordsBesideIt` (removed in 3f84afa9).
The author's own deletion of a neighbour, or replacement of the one before, still did: a purged text does not say who deleted. The author of that fix found it.
Now, if a margin is dead and the base too old, the history is asked before the accept is logged (`checkDoubts`). It vouches only if it reaches back to the base with no hole, and has no other author's edit within a character of the place.
The request then names the version that was checked, as for format 8, and lapses if anything comes there later. The deciding site still goes by the log alone, so sites compute what they did.
Tests: `TestAnOldSuggestionConflictsOnlyWithAnotherAuthorsEdits` (conformance), `TestExpiredHistoryVouchesForNobody`, and `TestAnOldSuggestionThatHasLostANeighbourIsAcceptedOnlyOnTheHistorysWord` (removed in 3f84afa9), which takes the place of the marked test.
Such an accept is 503 while the index is made. A suggestion that is older than the history is still outdated, since nothing then says who deleted.

The simulator took every accepted suggestion for an edit on its author's base. So it wanted a conflict between an old suggestion for the text's last word and an append, although four characters of the suggestion's own author lay between the two, and the appender had seen them
(`TestHistoryUnderFaults`, seed 84, at d04cd35). Those patches do not touch. `isKeptApart` excuses a pair only if the suggestion's base may have expired before it was first shown, and the other's base has such words between the two.
That is wider than it need be, since the simulator does not know on which text an accept was made: most such pairs are listed, and that is no longer required. An independent check took out the check of the margins, and the simulator still reported the garble in 18 runs.

The simulator's `checkRival` had come to excuse a listed edit if any stranger's neighbour, anywhere, was missing from its base. That neighbour must now lie between the edit's own, and be deleted or straddle its words.

## Tried and failed

With the rule for every patch, that benchmark took 40 s: in a busy clause most edits have lost their neighbours. So a patch that is born in conflict, and is listed in any case, is not met in this way.
A later insert beside it may then lie at the edge of that conflict without being one of its rivals.

## What all of it costs
On an idle machine, `BenchmarkPeak -age 400000` takes 6.8 s (6.6 to 6.8 in three runs), where f9f5be0 took 5.0 s (4.8 to 5.8). Once the window is full it merges 55,000 to 61,000 edits a second, against 56,000 to 66,000.

## Independent check

300,000 random histories of up to eight edits by two authors, on any bases at three sites, gave the same list in two orders of arrival. With inserts alone, all 53,114 pairs that lay side by side unseen were listed.
With deletions, 5 histories had such a pair unlisted. Two were read: in each a character had lain between the two, and a third edit had deleted it, so their patches did not touch.
