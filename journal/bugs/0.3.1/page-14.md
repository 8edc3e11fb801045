# page-14: a word typed over two cells became two suggestions

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** In Suggest mode, "Training" over two cells gave "T" and an outdated "raining".

**Cause.** A suggestion of several changes was closed at once, and never resumed.

**Fix.** Typing goes on from a suggestion whose other changes only delete. The test also showed the bar saying saved for up to 230 ms after a suggestion was typed. It now changes at once.

**Cost.** None.

**Tests.** `web/browser/suggested-moves.test.ts`.
