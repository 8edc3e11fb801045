# turns-9: a reworded line of plain text is moved without its unseen formatting (partly fixed)

- **Found by:** a tester of the fixes for turns and references.
- **How it shows:** One person types in a line and moves it, while another makes a word of it bold. Nothing is listed.
- **Cause:** Such a line has no ID, so [the two edits' register](moved-format-1.md) is named by its words, which differ.
- **Fix:** A site that has one of the two edits when it takes the other compares them by their characters, as for [aims-8](aims-8.md). Formatted words that were deleted are listed if they have been written again anywhere. A move by plain patches keeps what its site has seen.
- **Cost:** Flat text cannot tell a move from a deletion and the same word typed elsewhere, so that is listed too.
- **Left:** Two sites that each take one before hearing of the other: see [desk-14](desk-14.md).
- **Test:** `TestFormattingOfALineThatWasRetypedAndMovedIsListed`. `TestBugAMoveOfARetypedLineOfPlainTextDropsFormattingUnlisted` shows what is left.
