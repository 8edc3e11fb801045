# office-4: what their new words had was dropped with no notice

- **Found by:** a tester of ordinary office work.
- **How it showed:** A raised "6" made "10⁶" into "106" in the file for signing.
- **Cause:** The survey compared only the words that both files have.
- **Fix:** It also lists each property of new words or paragraphs that does not come with them, and each new field that numbers things. Taking those over was not chosen: a reviewer here would not see that a word is doubly struck, or black on black.
- **Cost:** A new paragraph with a layout that no other has gives a notice.
- **Test:** `TestWhatTheirNewWordsHaveIsTakenOverOrListed`.
