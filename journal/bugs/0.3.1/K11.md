# K11: a paragraph that was split as it became a cell tore its table

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** One person split a paragraph while another made a cell of it. Its second half lay between two parts of the table, and was listed to check.

**Cause.** The cell was set under the paragraph's ID, which only one half keeps. Only a table's first and last lines had it painted on all their characters.

**Fix.** Every line has.

**Cost.** One paint for each cell.

**Left.** The notes of [word-new-35](../0.2/word-new-35.md) and [word-new-44](../0.2/word-new-44.md), and a whole paragraph that is added between two that become cells. Nothing says where those belong, so they are listed for a person.

**Test.** `TestAParagraphThatIsSplitAsItBecomesACellStaysInThat`, `TestEveryPartOfAParagraphThatBecomesACellIsInTheTable`.
