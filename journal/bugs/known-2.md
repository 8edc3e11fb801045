# known-2: edits that met unseen were mixed, and no conflict was listed

## How it showed

A suggestion of 250 for 100 was accepted after somebody had typed a 0 behind it, and the fee was 2500. And with one author's two edits in flight, one deleting `[]` and one inserting 45 between the brackets, another's 60 gave "6045 days".

## Cause

A person's accept was an edit on the deciding site's newest text, which had seen everything. And two patches met only if they had a neighbour or a deleted character in common.

## Fix

- A suggestion is accepted on its author's base, as a rewrite is. The deciding site has that base decoded if it is cold; it used to treat a cold base as too old, for settlements too.
- Once the base is too old, no conflict can be listed. A suggestion now has two more pins for each range, which stay with the characters beside it. If those show an edit that touches its patches, it is outdated.
- A patch also meets one whose neighbour lies between its own, deleted in its base (`text/claim_cover.go`). It leaves no claims for that: whichever is applied later looks for the other.

A Word file's tracked change has no base, so it has those two pins too, unless it touches another.

Three cases are left. A tracked deletion or replacement that touches another is applied to the newest text unchecked, and so is a suggestion of format 8 whose base is too old.
And if one author has three inserts in flight at one place, somebody who has seen only the outer two can write beside the middle one with no conflict: `TestBugAnInsertBetweenTwoOfThreeInFlightMeetsTheThirdUnlisted`.
To close that, a patch would have to cover the unseen inserts between its neighbours too, and every insert would have to look for those that cover it.

## Tests

`TestEditsThatMeetAreListed` and `TestATrackedChangeIsNotAcceptedBesideWordsThatItsAuthorNeverSaw` on real processes; `TestAnAcceptedSuggestionNeverMeetsAnEditUnseen`; `TestAnInsertBetweenDeletedNeighboursMeetsOneAtThatPlace`, in both orders and across a purge; and the text's model, which has the new rule.
The simulator holds runs with reviews to promise 8, and requires a conflict where an insert lies in words that the other had seen deleted. Random edits hide that case among other conflicts, so `TestReviewsAndConflictsOfNearMisses` aims at it.
`make mutants` takes each of the three rules out, and seeds 2, 4 and 5 catch them.

## Cost

- A suggestion has seven pins where it had five. Accepting two authors' suggestions that touch lists a conflict. On a base that is too old, accepting one outdates the other, even if they have one author.
- `BenchmarkPeak -age 150000` went from 2.57 s to 2.60 and 2.92 in two runs, and with one author from 2.25 to 2.48, on a crowded machine.
- Formats: a logged edit has a flag that says which rule it goes by, so that sites agree on the edits of format 8 whether they replay them or have them in an image.

## Tried and failed

With the rule for every patch, that benchmark took 40 s: in a busy clause most edits have lost their neighbours. So a patch that is born in conflict, and is listed in any case, is not met in this way.
A later insert beside it may then lie at the edge of that conflict without being one of its rivals.
