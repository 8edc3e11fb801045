# wordings-2: a wording had words that its side never saw

Found by an independent check of conflicts. It needed no fault.

## How it showed
Ann and Bob each replaced "30 days", and Eve settled. Cat's late edit changed "30" to "90", and her wording was "90" and then Ann's and Bob's words. A wording could also have the words of an edit that a rival's author had in flight.

## Cause
A settled conflict's scene was dropped, so its words looked old. Words in doubt were left in.

## Fix
[A settlement recalls the rivals that it closed](../../decisions/exact-wordings.md), and words in doubt are left out of a conflict that says `cut`.

## Tests
`TestWordingsAreExactOrCutAndNeverHaveAnothersWords`, `TestALateRivalsWordingHasTheWordsThatItsAuthorSaw`, `TestAnOriginalIsTheOldRangeAndThenEachOtherDeletionUnbroken` and `TestACrowdIsCutThoughItsQuotesOrItsLengthsLookAlike`.
