# deal-7: a section's own header was not listed if only its figures differed

- **Found by:** a tester of negotiations.
- **How it showed:** A header with another sum and date gave no notice.
- **Cause:** All digits were dropped, to allow for page numbers.
- **Fix:** Only the number in a field for a page is.
- **Cost:** None.
- **Test:** `TestAChangeOutsideTheParagraphsIsListed`.
