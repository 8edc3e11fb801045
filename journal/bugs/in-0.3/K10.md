# K10: a plain edit guesses structure (open)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** Lines that are inserted at a table's start do not become cells of their own, though they may be meant as a new first row. Nothing is listed.

**Cause.** Flat text does not say which was meant.

**Fix.** None yet. An operation says it exactly. Listing the lines would also list every paragraph that is added there.

**Test.** `TestBugAPlainEditCannotAddAFirstRow`.
