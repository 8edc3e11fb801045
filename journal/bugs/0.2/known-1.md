# known-1: two suggestions under one ID shared their verdicts

Found by an independent check of f9f5be0.

Also found as security-4 and documents-13.

## How it showed

A rewrite got 200 `applied` and was not in the text. A reviewer accepted a typo's correction, and a clause was deleted instead. The second suggestion under an ID stayed listed, and could never be decided.

## Cause

A verdict was found by the suggestion's ID alone. Two suggestions can have one ID: both may be kept if a site is lost as they race, and a revert or an import made IDs without taking them.
A revert's copies at two sites could also have different patches, and were merged as one edit.

## Fix

- A suggestion or a comment under an ID of the form that one of the document's reverts or its import makes is refused. So is a revert that needs an ID in use.
- An acceptance's dedup record names the very suggestion that it applies. The author of another under that ID is told `outdated`, and the deciding site accepts nothing under an ID that has a verdict.
- An accept names only an ID, so where two suggestions have it, neither is accepted. One rejection removes both, also after the ID has been decided.
- A revert's patches are part of its content, so one of two different copies loses.

## Tests

On real processes: `TestOfTwoRewritesUnderOneIDOnlyTheOneThatIsAppliedIsAcknowledged`, `TestTwoSuggestionsUnderOneIDCanOnlyBeRejected`, `TestASuggestionWhoseIDHasBeenDecidedCanOnlyBeRejected`, `TestARewriteDoesNotTakeTheVerdictOfARevertsSuggestion`,
`TestTheIDsOfAnImportsSuggestionsAndCommentsAreTaken`, `TestARevertSentToTwoSitesMakesOneSetOfSuggestions` and `TestAnAcceptAppliesOnlyTheSuggestionThatTheReviewerSaw`. In `decider`: `TestNeitherOfTwoSuggestionsUnderOneIDIsAccepted`.

The second replaces a reproduction that wanted 200 for two accepts of the shared ID. That would apply words that the reviewer may not have read, so it now wants 409, an unchanged text, and an empty list after one rejection.

## Cost

A repeated decision reads the document's text. The deciding site looks up three IDs before it accepts, not one.
An acceptance of format 8 does not say what it applied, so if its ID was shared, both authors' retries are told `outdated`.

## Independent check

The first reproductions pass, but for the one that was replaced, which required that an accept apply one of two suggestions that nothing tells apart.
On a disk of f9f5be0, retries of rewrites, suggestions, an accept and a revert got their first answers at all three sites, once [upgrade-new-1](upgrade-new-1.md) was mended.
