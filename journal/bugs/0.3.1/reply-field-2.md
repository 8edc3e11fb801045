# reply-field-2: a date that their editor computed was listed as their change

- **Found by:** an independent check of turns.
- **How it showed:** "maggio" to "giugno" was an untracked suggestion. The fix for [reply-field-1](reply-field-1.md) made every new date a notice, so even "unsigned" could no longer be accepted.
- **Cause:** Nothing in a file says who gave a field its words.
- **Fix:** An editor keeps a date's form, and gives it the day of saving. So new words with another count of words or numbers are a suggestion. Those whose numbers fit no day between the turn and the reply are a notice. The rest are no change.
- **Not taken:** Names of months, which are never complete.
- **After a tester:** "27 January 2027" and "Void 2027" passed on 9 January. A day, its month and its year now each account for one part of a date. If either date has an English name, all its new words must be that day's names. A German "April" that becomes "Mai" is therefore a needless notice.
- **Cost:** In a date of another language, any one word passes for a month. Our text keeps its own words, and an editor works that field out anew.
- **Test:** `TestADateOfTheDayOfSavingIsNoChangeInAnyLanguage`, `TestWordsPlantedInADateOrAPageAreSuggested`, `TestWhatAnEditorComputesIsNoChange`, `TestAFileNameOrADateOfAnotherDayIsOneNoticeWithBothValues`.
