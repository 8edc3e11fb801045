# Removing a row shredded its table

Status: fixed. Found by an independent check.

**How it showed.** A table was quoted without one row, and its rows shared values. Two part rows were signed, with figures under the wrong headings. An added row landed in one cell.

**Cause.** Each line took the cell of the first old line that read alike. Nothing knew of rows.

**Fix.** After the rule for lines, the rows that an edit touched are read as whole old rows if their words bear that out. Any other row that lost a cell, has another column's words, or gained lines that may be a row is listed as `in_row`. A person's patches to the structure are left as they are, since an editor must be able to undo them.

**Test.** `TestAPlainEditLeavesEachFigureUnderItsHeadingsOrIsListed`, which held for 12,000 seeds. No removal of rows was listed.

**Cost.** An edit that deletes a line's end in a table, or writes several, reads the rows that it touches. An added row is listed, and not made.
