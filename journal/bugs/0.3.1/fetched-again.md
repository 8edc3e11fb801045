# A change of view threw away all that a site had fetched

Found by tracing `TestAWipedSiteOnAVeryNarrowLineIsSentOneCopy`, which failed on crowded cores. We had blamed a relayed link, wrongly.

## Cause
In all seven traced failures the catch-up passed 15 s, so the other two sites retired the third. A replica enters a view only with all that it starts with, and until then keeps its entries in an inbox, under that view. For the next view it fetched them all again.

## Fix
The inbox now uses the rule that already keeps a log's entries: a view has those of its base, up to its start, short of any that became a no-op. Until a view's definition has come, a fetch assumes that it carries on the one before. That guess decides only what is asked for.

This alone left 3 of 12 runs failing. The last answer completed the old view, the replica entered it, and then asked from what it knew to be committed, which was nothing. So a view is now not entered on the word of a site that is known to have left it.

With six copies of the test on three cores, 6 of 12 runs failed before, and none of 18 after.

## Cost
None that we know of. No message changes. The rule was not modelled.

## Tests
`TestEntriesThatWereFetchedOutliveAChangeOfView`, `TestTheInboxKeepsForEachViewJustWhatItCarriesOn` and the scenario `late-answer-with-a-loser`.
That scenario and seed 57 each catch a build that ignores the no-ops. Seed 148 catches one that ignores the start.
