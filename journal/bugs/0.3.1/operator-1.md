# operator-1: words that were hidden in 0.2 went out after the upgrade

- **Found by:** a tester of upgrades.
- **How it showed:** "[Our floor is 80.]", hidden in 0.2, was in the default export.
- **Cause:** Release 0.2 hid words by a look, and left them in the text. The export filtered only hidden objects.
- **Fix:** Hidden words in the text go out only if the imported file has just that stretch (`secrets.go`).
- **Not taken:** Going by the look that the import gave them. Words that were typed among imported hidden ones have that look too.
- **Cost:** The default export of such a document reads its imported file once more.
- **Test:** `TestWhatWasHiddenOrSuggestedHereStaysOursThroughEveryWayIn`.
