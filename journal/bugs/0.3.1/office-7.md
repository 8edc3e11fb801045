# office-7: the terms got the schedule's footer

- **Found by:** a tester of ordinary office work.
- **How it showed:** They struck the cover page with its section break. Two changes to footers were suggested that nobody had made.
- **Cause:** Sections were paired by their order.
- **Fix:** They are paired by the words that they share, and by their headers. A new section's own header is a notice.
- **Cost:** The words of both files are indexed if they have several sections, and their headers differ.
- **Test:** `TestASectionKeepsItsFooterWhenTheyAddOrRemoveAnother`.
