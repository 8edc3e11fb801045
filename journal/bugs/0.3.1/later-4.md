# later-4: figures typed at a bookmark's start left its repeat stale

- **Found by:** an independent check of the later fixes.
- **How it showed:** "1," was typed before "100 euros". The clean export had "1,100 euros" and "Pay 100 euros".
- **Cause:** The new figures lie outside the bookmark, and only what is within it was compared.
- **Fix:** An import records the letters and figures that run on from either end. The repeat is listed once those differ too. Repeats in notes, headers and text boxes were not compared at all, and now are. A document that 0.3 imported has no such records, and is as before.
- **Cost:** None.
- **Test:** `TestARepeatIsListedOnceItsWordsHaveChangedOrGrown`.
