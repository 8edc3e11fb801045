# old-suggestion-1: the history missed a rival that a race had put beyond a neighbour

Found by comparing the history with a merge, in [random races](../../decisions/acceptances.md#checks).

## Cause

A suggestion from before format 12 has no [lookouts](../../decisions/lookouts.md), so the history names its rivals once its base has expired. The index knows where an edit took effect, and not what its author had seen.
An edit's span takes in the characters beside it that its base lacks. So it can meet a suggestion from beyond a neighbour.

## Fix

The log has each edit's base (`history/meeting_races.go`). The search widens until it has a character on each side that every edit since had seen, and reads the bases of the edits within.
If none of those raced, the answer is exact, as it was. Otherwise an edit is a rival unless a character lies between them that both authors had seen, and that is still there.
If the log has a hole, the place is listed with an unknown rival.

Such an accept now also reads the log from its base until the watermark has passed that, and the segments with edits near its place. That has not been timed.

| Option | Verdict |
| --- | --- |
| An unknown rival on every such accept | No. Nearly all have none. |
| Replay the text from the base | Not built. It is exact, but takes seconds for each accept. |
| Trust the span that the index gives, and ask only what the edit had seen | It still missed rivals, in at least 7 of 100,000 histories. The index does not know on which side of a deleted neighbour a raced insert lies. |
| **After a race, trust only characters that both had seen** | Chosen. |

## Tests

`TestTheHistoryMissesNoRivalInARace` races three sites within 14 characters, and compares the history with the merge's own marks. In 150,000 histories it missed none of 36,334 rivals, and named 43,674 edits.
`TestTheHistoryNamesTheRivalsThatAMergeWouldHave` has no races. In 20,000 histories its rivals and ranges were those of a merge.
