# A clause ended at its first item

Status: fixed. Found by an independent check.

**How it showed.** Items (a) and (b) were a list of their own. `clause` stopped before them, and a move of the outline's range tore the clause.

**Cause.** A heading ranked by its level in its own list.

**Fix.** An item of another list lies within the open clause. `clause` also finds a number as it is cited, if no label spells it.

**Test.** `TestItemsInAListOfTheirOwnLieWithinTheirClause`.

**Cost.** None.
