# screens-5: refused typing passed for the contract, and entered it later

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** An editor who had been made a reader typed a word. Every reload showed it as ordinary text, and it was saved unasked once he could edit again.

**Cause.** A draft was resumed whatever its author might now do.

**Fix.** After a 403 the page asks what its person may do. If that is no longer to change the text, it loads again, and their draft is set aside to place or discard.

**Cost.** None.

**Tests.** `web/browser/rights.test.ts`, with real shares.
