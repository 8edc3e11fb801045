# outside-3: a clause that a field numbers has no label (partly fixed)

- **Found by:** a tester, with kinds of file that trouble other products.
- **How it showed:** A paragraph that begins with `AUTONUM` or `LISTNUM` has no label here, though Word shows one.
- **Cause:** Those fields store no result, and labels come only from lists.
- **Fix:** The three `AUTONUM` fields are counted by the headings, as ECMA-376 describes. Word itself was not tried. Their labels are only shown, and no reference follows them. An import names those fields, so a document that 0.3 imported is as before.
- **Later:** a `LISTNUM` that names one of Word's three lists is counted too, in the formats that Microsoft documents. That a second one in a paragraph is one level lower was not confirmed.
- **Left:** any other `LISTNUM`. It counts with the list around it, and so would change the labels that references follow. That should not be done without Word to compare with.
- **Cost:** None.
- **Test:** `TestAClauseThatAFieldNumbersByItsHeadingsHasALabel`. `TestAClauseThatAFieldNumbersByAListHasALabel`. `TestBugAFieldThatCountsWithTheParagraphsListGivesNoLabel` shows what is left.
