# K4: a table at the end of a cell leaves an empty paragraph (open)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** We make a table of a cell's last paragraph. With our change rejected, the sent file has an empty paragraph that theirs lacked.

**Cause.** Word needs a paragraph behind a table, and keeps a cell's last one whatever is decided.

**Fix.** None yet. The struck words would have to be written into that last paragraph, behind the table.

**Test.** `TestBugATableAtTheEndOfACellLeavesAnEmptyParagraph`.
