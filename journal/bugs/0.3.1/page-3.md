# page-3: undoing a move left a colleague's word in another clause

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Ada moved a clause, Bob typed " not" in it, and she pressed Ctrl-Z twice. Another clause began with " not".

**Cause.** Nothing tied the cut to the paste, and undo deleted the pasted characters around his.

**Fix.** The first paste of what was cut makes one move with that cut. If others have changed the moved words, or either half has an obstacle, both are declined: see [page-1](page-1.md).

**Cost.** As for page-1.

**Tests.** `web/browser/built-on.test.ts`, and the seeded `web/test/undo.test.ts`.
