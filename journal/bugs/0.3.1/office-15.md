# office-15: a struck word in their note was live in the file for signing

- **Found by:** a tester of ordinary office work.
- **How it showed:** "Tax is not included", where they had struck "not".
- **Cause:** New words in a note kept their emphasis, but not their striking.
- **Fix:** They keep that too. It is also a notice, since a note is shown here as plain words.
- **Cost:** None.
- **Test:** `TestAWordThatTheyAddStruckToANoteStaysStruckAndIsListed`.
