# K10: a plain edit guesses structure (open)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** Lines that are inserted at a table's start do not become cells of their own, though they may be meant as a new first row. Nothing is listed.

**Cause.** Flat text does not say which was meant.

**Fix.** None was built. Two new clauses above the table and a new first row are the very same patch, so no rule can place both rightly. An operation says it exactly.
Listing would hold up the clean export for every clause that is added above a table. It would also change the plan of a plain edit, which two builds must make alike while a retry can reach both.

**Test.** `TestBugAPlainEditCannotAddAFirstRow`.
