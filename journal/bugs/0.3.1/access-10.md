# access-10: a draft outlived Sign out

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Sign out said that it would delete unsaved text, and an editor in another tab stored it again.

**Cause.** Only the tab that signed out knew.

**Fix.** It tells the person's other tabs, which stop storing drafts, delete what is there, and sign out too.

**Cost.** None.

**Tests.** `web/browser/rights.test.ts`, with real shares.
