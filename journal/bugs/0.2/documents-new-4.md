# documents-new-4: an old suggestion was accepted beside another's deletion, with no conflict

## How it showed
Found by a tester of the fix of [known-2](known-2.md). Ann suggested 45 for "30", Bob deleted " days", and Ann typed a comma there. Once her base had expired, the accept gave "Pay 45, or more." with nothing listed.

## Cause
If the suggestion's own author had words between it and its margin, nobody asked whether the margin's character had been deleted.

## Fix
A dead margin always needs the history's word, which now covers all that lies between the two.

## Tests
Three more cases in `TestAnOldSuggestionConflictsOnlyWithAnotherAuthorsEdits`. One case of `TestAnOldSuggestionIsOutdatedOnlyByAnotherAuthorsWordsBesideIt` (removed in 3f84afa9), in which the author replaces her neighbour, now gets that word, as it does at a node.

## Cost
Such an accept asks the history, and is outdated if that no longer reaches back to the base.
