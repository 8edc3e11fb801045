# locked-reference: a locked reference in a note or a header went stale unlisted

- **Found by:** a reading of the fix for [deal-20](deal-20.md).
- **How it showed:** Its clause got another number. The file for signing had the old one, and nothing was listed.
- **Cause:** A locked field may not be rewritten, so it was not recorded at all.
- **Fix:** It is recorded with its lock, stays as it reads, and is listed as `uncomputed` whenever its clause has another number.
- **Cost:** None.
- **Test:** `TestALockedReferenceIsListedOnceItsClauseHasAnotherNumber`.
