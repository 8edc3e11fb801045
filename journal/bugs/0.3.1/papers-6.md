# papers-6: a sign typed at a bookmark's start left its repeat stale

- **Found by:** a tester of our fixes.
- **How it showed:** "-100 euros" and "Pay 100 euros", unlisted.
- **Cause:** The fix for [later-4](later-4.md) counted only letters and figures, up to any space.
- **Fix:** Signs and a leading point count too, and a space that does not break joins them.
- **Cost:** None.
- **Test:** `TestARepeatIsListedOnceItsWordsHaveChangedOrGrown`.
