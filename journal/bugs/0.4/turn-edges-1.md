# turn-edges-1: a few random deals had a wrong result

Status: fixed. What is left is only listed needlessly.

[The self-check](../../decisions/self-check.md) is the net. These are the causes, each traced from the sheet, the pending changes and both files at the step where the check objected.

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 405060, 407343 | their last blank line was lost | A pending change that writes the text's last end shows, in a view, as one that leaves the implied end. Cut again as it was pending, it lost that end. | It keeps the end if what is wanted writes it. |
| 305536 | the same, but only after real acceptances | An empty last line is a paragraph only while it has a property. Their change of its numbering took away the last one. The played acceptance has no changes of formatting, so it missed that. | Such a change leaves `list: none`. |
| 402971 | our note fell out of the table | Their change drops the last, empty cell. We had since put a note in it, which outdates nothing, and accepting dropped the cell's mark all the same. | A note or a picture keeps its line, as the sent file shows. |
| 403117, 404468, 309408 | an extra note, or a missing one | A pending change was tied to a cluster by its words only. Our edit had parted the note that it removes from those, so the change was closed and not recorded again, or the reverse. | It is also tied to the places of what it removes. |
| 325726 | a turn left out their last words | Their file deleted every end behind those words. A reading kept the last end only for words in the last paragraph itself. | It keeps it for any words that would have none, as Word does. |

**The tests' own reader** left such words without an end. It now gives them one, in their file only, so a file of ours is judged as strictly as before.

**A wrong guess.** 305536 looked like an order of acceptance that loses a mark. The list of changes that we printed left out those of formatting.

**Left.** 13 of the 22 marked seeds, in `TestBugAFewRandomDealsListAChangeNeedlessly`.

**Test.** The nine other seeds are in `TestTheDealsThatOnceBrokeALawKeepThemAll`. `TestWordsBeforeALastEndThatTheyDeleteStayInTheNextTurn` has the plain case.
