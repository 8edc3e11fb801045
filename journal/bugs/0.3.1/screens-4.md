# screens-4: the contract stayed on the screen after its share was removed

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** The tab said only "Disconnected", and could still be scrolled.

**Cause.** A refused watch only changed the bar.

**Fix.** If a read is refused too, the page is cleared and says why. Unsaved typing is kept, and set aside if the person is let in again.

**Cost.** None.

**Tests.** `web/browser/rights.test.ts`, with real shares.
