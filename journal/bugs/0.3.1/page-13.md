# page-13: one distant key kept later notes and formatting out of the draft

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Offline in a long document, Ada pressed Enter at the end, added a footnote at the top and closed the tab. Only the new line was saved.

**Cause.** Once a key waited for distant structure, all later work waited behind it, in memory only.

**Fix.** Work that cannot depend on the waiting keys is done at once. Any other statement goes into the draft at once, and is said again behind those keys. A paste or an undo that waits puts its looks, its notes, and the links that return with it, into the draft. A command that cannot be done offline now says so.

**Cost.** If the page is closed first, such a paste's paragraphs follow the rule for plain edits.

**Tests.** `web/browser/unsent.test.ts`: a footnote and formatting are in the draft while an earlier key waits.
