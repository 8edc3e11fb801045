# garble-beyond-a-neighbour: the simulator wanted a conflict between edits that did not touch

Found by the simulator, on new seeds. It was taken for a false alarm. [Lookouts](../../decisions/lookouts.md) have since made the system list such a pair, and the excuse below has gone.

## How it showed

`TestReviewsUnderFaults` (seeds 700037 and 700987) and `TestReviewsUnderReusedIDs` (700057) reported "edits ... met unseen". All three fail at ddd6c95d too. The first version of the excuse below left only 700987 in 1,000 and 400 runs from seed 700001.

## Cause

All have one shape. An author has two inserts in flight on the empty text, `a` and `b`, which merge as `ab`. Another has seen only `a`, and suggests `S` before it.
The suggestion's base expires, and it is accepted on the newest text, since nothing has come beside it: `Sab`, with no conflict.

The simulator takes two edits to touch if they have a neighbour in common, and `S` and `b` both had the text's start on their left.
But `S` lies between just the two neighbours that its author saw, and `b` beyond one of them. In the suggestion's base they are inserts at 0 and at 1, which neither overlap nor touch.
Had the text been `ba`, the suggestion would have been outdated.

On a base that is still usable the system does list such a pair, because it too goes by common neighbours. So it lists more there than it must, and the list depends on the base's age. `docs/review.md` now says so.

## Fix

`liesBeyond` excuses an unlisted pair only if all of these hold:

- one is a suggestion whose base may have expired before it was first shown;
- the other deleted neither of its neighbours, and none of its words;
- some text that was read has the other's character on the far side of the suggestion's own neighbour.

A first try asked for one text with that neighbour between the two. In seed 700987 a third edit replaced it while the suggestion was being accepted, so no reader saw all three. That edit and the suggestion were listed.

## Tests

`TestAnEditBeyondAnOldSuggestionsNeighbourIsNoGarble` has the three seeds. `TestAnOldSuggestionIsOutdatedByAnUnseenInsertOnlyOnItsOwnSide` holds the system to both orders.
With the check of the margins taken out (the mutant `bug-old-suggestion-accepted-beside-a-rival`), the simulator reports a garble in the same 34 runs with this excuse as without it: 33 of 400 in `TestReviewsUnderFaults`, and 1 of 160 in `TestReviewsUnderReusedIDs`.
