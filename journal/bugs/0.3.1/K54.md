# K54: stale names and figures in the documents

- **Found by:** an independent reading.
- **How it showed:** Entries in `journal/bugs` named tests that no longer exist, about ninety times.
- **Cause:** Tests were renamed or removed, and their entries were not changed.
- **Fix:** Each name was followed through the commits. A renamed test has its new name, and any other says which commit removed it. A new name can promise less than the old, as where a note is now only listed.
- **Still open:** `docs/performance.md` has the figures of a build before 0.2.
- **Test:** None.
