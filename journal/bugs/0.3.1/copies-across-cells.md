# Copies from one cell into the next were not compared

**Found by** an independent check of changed tests.

**How it showed.** `web/browser/rules.test.ts` skipped a copy that begins with a part of a table, unless it was pasted at a line's start outside tables.

**Cause.** The editor fills cells with such a copy, or ends the paragraph before it. A program's `copy` does neither, so the twin had no request for it.

**Fix.** The test works that request out from the twin's own paragraphs: a copy for each cell, or a slice with a line end before it. It skips only empty cells that are pasted into cells with nothing selected, which is no edit.
Five of 300 seeds failed at first, all by the test's fault: its slice named one paragraph in two cells, and the cluster put both lines in the first. The page needed no change.

**Cost.** One more read for each paste in that test.
