# own-rival-1: an old suggestion did not conflict with its author's own replacement

Found by comparing a [lookout](../../decisions/lookouts.md) with a merge. It took words that had been replaced and then typed back, since the suggestion is otherwise outdated.

## Cause

Two edits by one author conflict if both replace a same character. A lookout had only the ends of its span. Once characters had settled, it could not tell its own from those added since, so it passed over all its author's edits.

## Fix

A lookout says whether its patch is a replacement. For one that is, each sweep's survey notes the characters in its span that its base lacks, before they settle (`text/lookout_self.go`). Most have none.
The author's replacement is a rival if it deleted any of the rest. Merging an edit does no more work. A sweep reads the segments of each such span that has an edit near it, which has not been timed.

| Option | Verdict |
| --- | --- |
| Every replacement by the author within the span is a rival | No. It lists a correction to words that were added beside the suggestion's. |
| Two more pins, on the first and last character | No. It lists a correction to words that were added between those. |
| Each edit tells the lookouts as it is merged | No. It slows every edit, and must still know which characters are whose. |
| **The survey notes the characters that are not the lookout's** | Chosen. |

## Tests

`TestALookoutMeetsWhatAMergeOnItsBaseWould` now runs the merge's search for one author's rivals too, with one author and with three.
It caught a false conflict in the first attempt: a lookout forgot a deleted character while the sweep had yet to reach that character's leaf.
The merge's search can pass over a second replacement of one character, which a lookout may name. The test holds each such name to the rule itself, by the characters of the two bases.

`TestAnOldSuggestionConflictsWithItsAuthorOnlyIfBothReplaceASameCharacter` accepts with a usable base, with an expired one, and after a sweep and a restart at each step.
