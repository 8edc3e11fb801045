# outside-1: words in alternative content were missing from the text

- **Found by:** a tester, with kinds of file that trouble other products.
- **How it showed:** "Fees are never refunded." read "Fees are refunded.", though the clean export had the word. A note could read two forms at once.
- **Cause:** Each reader had its own rule, and none looked at `Requires`.
- **Fix:** `story.ShownForm` has the standard's rule, whatever the prefix, for the body, notes, the clean export and the survey. It holds within and around runs, paragraphs and rows. What is edited goes out in that form only. A symbol font counts in notes and text boxes if a style gives it. A switch may also be written `on`.
- **Cost:** New imports have more text. A document that was imported before keeps its objects.
- **Test:** `TestEveryReaderShowsWhatWordDoesWhereverItLies`, `TestParagraphsAndRowsInSeveralFormsAreInTheTextOnce`.
