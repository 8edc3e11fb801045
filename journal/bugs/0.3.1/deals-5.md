# deals-5: the terms got the footer of a last section that they had removed or moved

- **Found by:** a tester of our fixes.
- **How it showed:** Once all was accepted, the terms were signed over "For information only".
- **Cause:** Our fix for [office-7](office-7.md) followed the words. But breaks stay where they are, and the last section never goes.
- **Fix:** Sections that have changed places are paired by their order. Those of ours beyond their last are paired with that.
- **Cost:** None.
- **Test:** `TestTheTermsKeepTheirFooterWhenTheLastSectionGoesOrMoves`.
