# range-rivals-1: the history of a later rival's words stopped at them

Found by an independent check. It needed no fault, and 0.2 has it too.

## How it showed
On one base, one author made "30" into "45" and another into "60". The history of "60" lacked whoever wrote "30".

## Cause
The index has what an edit removed, and the later rival removed nothing. The same happened if a concurrent insert lay between a replacement's new words and its old ones.

## Fix
The trace gives such a replacement's base, and the gap between its neighbours. The search follows that gap back to the base, and goes on with whatever an edit that the base lacks removed there (`history/rivals.go`).
A page that ends meanwhile leaves its cursor before the replacement.

That is all that a rival removed at that place, also where it removed more than the replacement did. So an edit may be listed once too often, as it is for any one replacement's words.

| what lost | why |
| --- | --- |
| Widen the range over the gap | It lists the rival, and misses one whose words lie outside the gap. |
| Store where each old character was before its removal | That needs a version which the text may have purged, so sites would differ. |

## Tests
`TestTheHistoryOfAReplacementHasWhoWroteTheOldWords` failed on 1,490 of 5,000 seeds without the fix, and passed on 40,000 with it. `TestTheHistoryOfEitherRivalsWordsLacksTheOther` has the case itself.

## Cost
About 20 bytes of the index for such a replacement, and none for another.
