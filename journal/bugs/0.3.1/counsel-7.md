# counsel-7: a clause above a table goes into its first cell

**Open, with no marked test.** Found by an independent tester, on real processes. No fix was tried.

## How it showed
MCP's `add_paragraphs` and `move` put a clause that should stand just above a table into its first cell, unlisted.

## Cause
Partly traced: a slice's paragraph with no `in` takes the cell of the line that follows it.
