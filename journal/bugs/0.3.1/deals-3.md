# deals-3: their new note brought a white word into the file for signing

- **Found by:** a tester of our fixes.
- **How it showed:** The card showed "Pay not", and a notice said that its colour could not be taken over. It was.
- **Cause:** Our fix for [deal-14](deal-14.md) kept all of a note's properties.
- **Fix:** A note of a reply keeps its emphasis, fonts and styles. It keeps any other property only if a note of the imported file has the same.
- **Cost:** None.
- **Test:** `TestTheirNewNoteBringsNothingThatMakesItsWordsUnreadable`.
