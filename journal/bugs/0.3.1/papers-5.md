# papers-5: their file undid our reopening or resolving of a thread

- **Found by:** a tester of our fixes.
- **How it showed:** We reopened a thread, and their answer resolved it again. A corrected file of theirs reopened one a second time.
- **Cause:** Our fix for [office-6](office-6.md) took any answer for a change of state, and compared only with the file that was sent.
- **Fix:** An answer can only reopen. A state that their last file for the turn had already is no change.
- **Cost:** None.
- **Test:** `TestTheirFurtherFileDoesNotReopenAThreadAgain`.
