# K11: concurrent edits can tear a table or misplace a note (open)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** One person splits a paragraph while another makes a cell of it. Its second half lies between two parts of the table. That is listed to check.

**Cause.** Each edit states the structure of the lines that it saw, and no later step decides for the new line.

**Fix.** None yet. The same holds for the notes of [word-new-35](../word-new-35.md) and [word-new-44](../word-new-44.md), which are listed too.

**Test.** `TestBugAParagraphThatIsSplitAsItBecomesACellTearsItsTable`.
