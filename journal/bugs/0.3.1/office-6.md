# office-6: a thread that they reopened stayed resolved

- **Found by:** a tester of ordinary office work.
- **How it showed:** Their objection was hidden in the margin, and went back as done.
- **Cause:** A reply could only resolve a thread.
- **Fix:** A thread takes its state from their file if they have changed that, or have answered in it.
- **Cost:** None.
- **Test:** `TestAThreadThatTheyReopenIsOpen`.
