# page-2: undoing a new column pushed a colleague's words into another cell

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Bob typed "12" in Ada's new column. Her Ctrl-Z made the fee of 500 read 12500.

**Cause.** Undo deleted the step's line ends, whatever stood before them.

**Fix.** The undo is declined: see [page-1](page-1.md). The same mistake ran the other way, too: words typed at the start of a line ended up before a row that undo brought back. They now stay with their line.

**Cost.** As for page-1.

**Tests.** `web/browser/built-on.test.ts`, and the seeded `web/test/undo.test.ts`.
