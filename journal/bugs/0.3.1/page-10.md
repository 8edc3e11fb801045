# page-10: undo put old words into another clause

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Ada deleted "not ", Bob moved the clause, and her Ctrl-Z gave "not The Buyer pays."

**Cause.** Hidden characters stayed where they were when the text around them was deleted.

**Fix.** The undo is declined: see [page-1](page-1.md). Hidden words also keep their side of a neighbour that someone retypes.

**Cost.** As for page-1.

**Tests.** `web/browser/built-on.test.ts`, and the seeded `web/test/undo.test.ts`.
