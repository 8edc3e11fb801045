# turns-7: plain counters to "1st" were refused

- **Found by:** a tester of the fixes for turns and references.
- **How it showed:** Word raises the "st" by itself. "within thirty days", no words at all, and " at noon" behind it each got 422.
- **Cause:** The fix for [office-14](office-14.md) refused any change at a word that is partly raised.
- **Fix:** Such a word may give way to words without figures, or to none. New words behind it are on the line.
- **Test:** `TestACounterToAnOrdinalNeedNotBeRefused`.
