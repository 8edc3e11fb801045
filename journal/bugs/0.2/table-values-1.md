# table-values-1: new values in a table merged its cells

Found by a tester of the clients and connectors, in 1863579b. It needed no fault, and only one author.

## How it showed
An edit changed some values in a table, and added or removed no line. The text was right, but rows were gone and their words lay in one cell.
It took only that a new value was that of another cell: a quarter of such replacements did it. Outside tables, a patch that moved the last clause to the front gave its look to all that it passed.

## Cause
There were two.

- `pair` went to the first old line with the same words and never back, so all the lines that it passed took that one's mark.
- The comparison behind a suggested or guarded replacement, and `import --replace`, knew nothing of tables. It matched equal lines of different cells, and so deleted and inserted their `\n`.

## Fix
- `structure/pair.go` takes the most lines that are in the same order, as notes already did. Cells that are replaced by as many lines go in turn. A paragraph that has moved keeps its own properties, unless that would harm a table.
- If a comparison both deletes and inserts a `\n`, `redline.ForEdit` reads the structure there, and compares such cells one by one.

The pins are made when an edit is admitted, so a log is replayed as it always was. A table that was harmed stays so, until it is restored.
The tester's script now finds no harm in 700 edits.

## Tests
`TestCellsThatAreGivenEachOthersValuesStayCells`, `TestLinesThatMoveAroundATableLeaveItWhole`, `TestClausesThatOnePatchReordersKeepTheirProperties`, `TestNewValuesStayInTheirCells` and `TestValuesThatChangePlacesStayInTheirTable`.

## Cost
Such a replacement reads the structure once more, which goes through every paragraph. If the document is too large for that, it is compared as before.
A cell of several paragraphs is not compared by its place. [moved-look-1](moved-look-1.md) was fixed later.

## The first fix shifted rows
An independent check of 32939ecb found a worse bug in it. A redraft that dropped one row and added another, or as many sentences beside the table, left as many lines.
So every row between was rewritten with its neighbour's words, and notes and a colleague's concurrent edit landed in the wrong row.

Cells are now compared by place only if each row keeps its first cell. Two of these must also hold: those first cells are unique and do not look like numbers; the ordinary comparison shifts lines by less than a row; comparing by place changes no more bytes.
`pair` does not take cells in turn if a row would begin with words that no cell had.
The tests are `TestRowsAndColumnsThatHaveMovedAreNotComparedByPlace` (removed in d323fcba) and `TestSentencesAboveATableThatLosesARowStayAboveIt`.

A second check found the same harm where columns had moved, as when a table's years roll on. So cells are not compared by place either if a value that occurs once has gone to another cell of its row.

## The first fix slowed rewrites
The same check found that every guarded rewrite which moved a line waited with the large reads, even in plain text. With 400 agents on 3 MB, some got 503.
The node is now first asked whether a table may touch the range, and reads only the marks there (`TestATableIsFoundOnlyNearItsCells` (removed in 23c5599a)). Rewrites that move lines in or beside a table still wait.
That is a real cost. With 400 agents whose every guarded rewrite spanned a table of a 2.6 MB file and moved a line, a tenth as many were applied as before, and most got 503. With 100, a fifth as many.

## Fixed on sheets
The comparison no longer looks at cells. [The plain rule is given all the lines](../../decisions/suggested-structure.md#guarded-replacements), and as many lines keep their cells: `TestValuesAndRowsThatChangePlacesLeaveTheTableWhole`.

## What was open before that
Where those conditions fail, the ordinary comparison is used, as in 1863579b, and can merge cells. Plain text does not say whether a row or its values moved, and the wrong guess misplaces a colleague's work.
`TestBugValuesThatChangePlacesBesideANewLabelMergeCells` (removed in d323fcba) shows it.

With the rule for columns, 483 of that check's random redrafts beside a concurrent edit came out better than on 1863579 in 27 cases, and worse in 2, which were not looked into.
