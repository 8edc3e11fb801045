# reply-field-1: figures typed into a field for a date or a page were not listed

- **Found by:** an independent check of turns.
- **How it showed:** "77" became "1,000,000" in a page's field, unlisted. So did any words in a file's name.
- **Cause:** Lists of months guessed whether an editor had computed the words.
- **Fix:** The lists are gone. A new date or file name is one notice with both values. A page's field may hold one number, and anything else there is suggested, as is any change in a locked field.
- **Cost:** A file with a live date has one notice whenever it comes back on another day. That is mended in [reply-field-2](reply-field-2.md).
- **Test:** `TestAFileNameOrADateOfAnotherDayIsOneNoticeWithBothValues`, `TestASumInAPageAndALockedDateAreSuggested`.
