# desk-12: a removed note came back, unlisted

- **Found by:** a tester of the page and of MCP.
- **How it showed:** A person removed the note "We would take less." A move, a rewrite or an offline cut and paste, each from before that, brought it back. The clean export had it.
- **Cause:** Such an edit gives the note a new place, which beats a removal. And a removal looked just like the cut that precedes a paste.
- **Fix:** Removing an object or a link without its words is recorded. It is listed as `removed` whenever it is in the text again, until a person confirms or places it. An undo, a revert and a restore end that too.
- **Not taken:** Letting the removal win. That changes how logged entries read, and would miss the paste, which has seen the removal.
- **Cost:** One register for each such removal. Those that 0.3 took have none.
- **Test:** `TestWhatAPersonRemovedIsListedIfItComesBackWithItsWords`.
