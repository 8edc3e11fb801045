# lost-edit-1: an edit at the end of a table was acknowledged and charged, and changed nothing

Found by a tester of the operator's tools. It needed no fault. The fix of word-new-19 in baf42ac4 caused it, so f9f5be0 did not have it.

## How it showed
A document ended in a table whose last `\n` had been deleted, and a column was then added. An edit that deleted a `\n` and reached the end of the text got 200 `applied`, and no site showed any of its patches.
Accepted as a suggestion, it stayed listed, and held up every other decision about those words until the next view change.

## Cause
`rememberEndOfCell` took a paragraph's mark for proof that a `\n` followed, and put a pin one past the end of the text. The merge treats an edit that does not fit as empty.
A client's own pins are checked before the edit is logged. Those that `structure.Complete` adds afterwards were not.

## Fix
That pin is no longer made at the end of the text. And the service drops any pin that lies outside the text once the edit is complete, so such a mistake can cost only the structure that the pin described, and never words.

An edit that was lost in this way stays lost: its entry is applied as it was, at every site alike.

## Tests
`TestAnEditReachesTheEndOfATableThatHasLostItsLastLineEnd`, `TestAnEditAppliesWithoutItsStrayPins`, and `TestEveryEditOfAShortTableFits`, which found no other stray pin in 40,000 seeds.

## Cost
None that we could see.
