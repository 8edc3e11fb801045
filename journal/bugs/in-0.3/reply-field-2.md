# reply-field-2: a date that was computed in Italian was suggested as their change

- **Found by:** an independent check of turns.
- **How it showed:** "maggio" to "giugno" was an untracked suggestion, and could be accepted into the text.
- **Cause:** That of [reply-field-1](reply-field-1.md).
- **Fix:** The same. It is a notice in every language, and never a change to the text.
- **Cost:** The same.
- **Test:** `TestAnyNewDateOrFileNameIsOneNoticeWithBothValues`.
- **Still open (reply-field-2):** the notice counts as their untracked change, though their editor only brought the date up to date. `TestBugADateThatWasComputedInItalianIsListed` shows it.
