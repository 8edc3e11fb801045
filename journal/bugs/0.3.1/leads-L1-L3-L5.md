# L1, L3, L5 and W9: old leads and dropped cases

| lead | what it was |
| --- | --- |
| L1: a range's history lacked a deletion inside it | Two hours after that check, 88c9cd1a mended a cause with this symptom: words that landed within a rival's replacement. `TestARangeHasTheDeletionsInsideItAndAtItsEnds` holds the law on 4,000 histories. The ten documents were not kept, so they could not be tried again. |
| L3: a clean export gained a line between cells | Random edits of three real files showed it 4 times in 36 documents, each time just behind a table within a cell. Word needs a paragraph there if the table ends the cell. |
| L3: 13 objects were neither in the text nor listed | Not traced further. The check found none once it counted the ranges within hidden words, and its documents were not kept. |
| L5: table-values-1 | Its open case is the first of `TestValuesAndRowsThatChangePlacesLeaveTheTableWhole`. |
| L5: revert-note-1 | Its last case is `TestAClauseThatIsCutAndPastedAsPlainTextHasItsNoteListed`. The note is listed, and not placed. |
| L5: known-43 | Its open case is `TestWordsTypedBehindAVastRewriteLeaveAnUnseenRivalItsLooks`. |
| L5: revert-dropped-1 | One remainder is [revert-restored-1](../0.2/revert-restored-1.md). The other, typing between old words and their footnote, was never a known issue and was not tried again. |

Of the cases that the switch to sheets dropped (W9), these are back: 5,000 seeds of `TestNewValuesStayInTheirCells`, two rows that become clauses, five reworded clauses, the old storm of tables, and five reverts.
The rows and clauses are judged by their results, since the comparison whose patches they asserted is gone. Two of the reverts failed, and were mended with [K14](K14.md).
The two tests of what a deletion reads have no successor yet, and "right, or listed" still accepts any item of the kind.
