# turns-9: a reworded line of plain text is moved without its unseen formatting (open)

- **Found by:** a tester of the fixes for turns and references.
- **How it shows:** One person types in a line and moves it, while another makes a word of it bold. Nothing is listed.
- **Cause:** Such a line has no ID, so [the two edits' register](moved-format-1.md) is named by its words, which differ.
- **Fix:** None was attempted.
- **Test:** `TestBugAMoveOfARetypedLineOfPlainTextDropsFormattingUnlisted`.
