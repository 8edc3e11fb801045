# page-17: Suggest mode had no redo

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Ctrl-Z withdrew a whole saved suggestion, and Ctrl-Y did nothing.

**Cause.** It had not been built.

**Fix.** Redo suggests it again, unless its words have changed since, which it then says.

**Cost.** It is a new suggestion, and the history has the withdrawn one.

**Tests.** `web/browser/suggested-moves.test.ts`.
