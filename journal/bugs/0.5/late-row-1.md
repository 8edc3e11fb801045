# A row that was added under their pending swap of columns kept the old order

Status: fixed. Found by an independent check.

**How it showed.** They swapped two columns. We added a row, and then accepted. Its figures were signed under the wrong headings. So were those of any row whose part of the swap we did not accept.

**Cause.** Their change is a suggestion for each row that they saw. Only the rows that we had added before the reply came were looked for.

**Fix.** A reply that changes a table's columns records the rows that are accounted for, under each suggestion that changes the headings. Accepting such a suggestion lists every other row as `in_row`. The table's suggestions are tied, as the halves of a move are.

**Test.** `TestARowThatIsAddedUnderTheirPendingChangeOfColumnsIsListedOnceThatIsAccepted`, `TestTheirSwapOfColumnsIsListedWhileOnlySomeOfItsRowsAreAccepted`.

**Cost.** That acceptance goes through the document's paragraphs. Rejecting another change of theirs in such a table lists `half_move`. A row that races with the acceptance itself is not seen, but `insert_row` leaves it empty.
