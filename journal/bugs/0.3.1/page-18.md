# page-18: a note was dropped once its version was forgotten

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Offline, Ada typed two words, added a footnote and closed the tab. After 260,000 edits by others, only the words were listed for her to place.

**Cause.** `setAside` listed only changes of characters. A request that the cluster refused as malformed lost its statements in the same way.

**Fix.** Notes, their new wordings, hidden words, links, references, removals and formatting are listed too, in both cases. A note or a link has **Place here**.

**Cost.** None. Formatting and the rest are described, and must be done again by hand.

**Tests.** `web/browser/unsent.test.ts`: the last two.
