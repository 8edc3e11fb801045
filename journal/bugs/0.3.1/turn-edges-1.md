# turn-edges-1: a few random deals still break a law (partly fixed)

**Found by** `TestRandomDealsBreakNoLaw`. This is what is left of [turn-cells-2](turn-cells-2.md) and [reply-again-1](reply-again-1.md).

| unused seeds | code | deals that broke a law | turns refused | coarse suggestions |
| --- | --- | --- | --- | --- |
| 100,000 to 129,999 | before these fixes | 24 | 1,871 of 149,972 | 7 of 436,212 |
| 300,000 to 329,999 | with most of them | 14, of which 3 were then fixed | 11 of 149,982 | 12 of 436,293 |
| 400,000 to 419,999 | with all | 8 | 11 of 99,987 | 5 of 290,600 |

The runs used smaller buffers and no compression. The refusals are [displaced-1](displaced-1.md).

**Causes that were fixed.**

| how it showed | cause |
| --- | --- |
| their change to a renumbered reference vanished, or kept the old number | The new number is woven in before the old one, so the change was recorded again with an empty range. |
| words went into their new cell | A change that was cut as before began behind the text's implied last end. It now writes that end. |
| a wrong line break or cell beside hidden words | Those counted as shown at the last end, and kept an end before a table. |
| words were lost after they rejected our change | Our deletion reached out of a field, but was written within it. It is now cut there. |
| a note came before a reference's number, or before their new words | It ranked lower than those. |
| a change in a note was outdated | The note went out without the last space on which that change leant. |
| a change of formatting was outdated | It lay on words that another change replaces with the same. |
| a change was outdated beside their paragraph in a table | The sent file had two tables there, which passed for a change of ours. |
| a row was left without cells | Only the imported cells were marked as deleted. |

**Left.** Of the last 8, three give a wrong result once all is accepted: a row's end (402,971), a note (403,117) and a last blank line (405,060). They were not traced.
In 325,726 their file deletes its last paragraph's end, and our next turn leaves out the words before that. In the rest a change is needlessly listed or outdated, or comes back in another form. 327,017 may come from the fix for hidden words.
A reply still does not try accepting its own suggestions. That was not built.

**Cost.** None known. Nothing was timed.

**Test.** `TestTheDealsThatOnceBrokeALawKeepThemAll`, and `TestBugAFewRandomDealsBreakALaw` for what is left.
