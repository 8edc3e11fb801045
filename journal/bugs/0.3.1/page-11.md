# page-11: a space that ended a composition landed in the next word

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** In Suggest mode, a Korean word and its space before "Buyer" gave "B 갑uyer".

**Cause.** The composed words stayed in ProseMirror's document for 30 ms, and the space's position counted them.

**Fix.** Any key first takes in a composition that has ended.

**Cost.** None.

**Tests.** `web/browser/pending.test.ts`, with the page's timers stopped. No real input method was tried.
