# hidden-kinds-1: some kinds of hidden text went out in a clean export

Found by a tester of the clients and connectors, with files that were imported and not edited.

## How it showed
A clean export had:

1. a hidden equation
2. text that the default paragraph style hides
3. the entries of a hidden drop-down field
4. a link's screen tip, if that was in a field's `\o` switch
5. text that a table's style hides
6. the name of a bookmark, or the title of a control, around only hidden or pending words

## Cause
The sieve asked whether text is hidden only of ordinary runs, and only by their own properties and the styles that they name. Equations and fields' codes were copied.

## Fix
1. An equation's runs are judged like any others, also within a control or a link there. Its frame, such as a fraction's bar, goes out as it came.
2. A paragraph that names no style has the default one.
3. A list, a check box, a symbol or an `EQ` field stays behind if all its parts are hidden. A hidden `LISTNUM` still goes out, since the numbers after it depend on it.
4. A tip in quotation marks, as Word writes it, is emptied.
5. The export is refused with 422. The editor shows such words as any others, so leaving them out would lose what reviewers took for agreed text. A style that turns off its base's hiding is not refused, as it was at first.

## Tests
`TestACleanExportLeavesOutEveryKindOfHiddenTextAndNoOther` and `TestACleanExportIsRefusedIfATablesStyleHidesText`, in `docx`.
Both exports of the real test files, through random edits, were compared between the builds. They differed only by [lone-return-1](lone-return-1.md).

## Cost
A document has no clean export while it has a table whose style hides text, even if that is only in a kind of row that the table lacks. The clean export of a document with a table reads the styles once more.

## Still open
The sixth case: `TestACleanExportHasNoNameOfWhatHoldsOnlyHiddenWords`. No fix was tried. A reference or a link elsewhere may need the bookmark, and the sieve sees one paragraph at a time.

A tester of the fix found these too, in the builds before and after it. No fix was tried, for want of time to have one checked.

`TestACleanExportLeavesOutTheRarestKindsOfHiddenText` shows what still goes out:
- a screen tip without quotation marks. Dropping it would make the next switch the tip.
- the code of a hidden `EQ` field that is written as a `fldSimple`, which has no formatting of its own
- a paragraph whose style is not defined, under a default style that hides

`TestACleanExportHasAllTheWordsThatWordShows` shows what wrongly stays behind:
- words that both their paragraph's style and their character style hide. In Word the two cancel out.
- the words that a `MACROBUTTON` field shows. They are in its code, and so not in the agreed text.

## Since 0.3
An import [decides once](../../decisions/word-on-sheets.md) what is hidden, by Word's rule, and a clean export leaves out the bookmarks and controls that hold nothing else. The three tests pass, without `Bug` in their names.
