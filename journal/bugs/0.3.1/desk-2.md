# desk-2 and desk-10: a settlement brought back only words

- **Found by:** a tester of the page, in Chromium on three real nodes.
- **How it showed:** One person deleted a row while another changed a figure in it. Settling with his wording poured the row into the next one's first cell, and 10⁶ came back as 106. So did the original, if the tab was closed just after Settle. Nothing was listed.
- **Cause:** A settlement took only words. The page put the structure back in a second request, and only for the original.
- **Fix:** The site that takes a settlement finds the original in the history, rewords it as the settlement does, and records the result with the request. So it is one edit, for every client, and the page's second request is gone.
- **Not taken:** Doing more in the page. Two requests can always be parted, and the command and the clients would still lose it.
- **Cost:** In a document with structure, a settlement that brings back any of the original's words waits for the history's index, and may get 503. That was not timed. No new format: a deciding site of 0.3 reads the same field for suggestions.
- **Left:** A crowded conflict has no original, and expired history no structure. Those are settled as words, and the page no longer asks first.
- **After a tester (aims-1):** the first fix also reset the words that were still there, and so undid what had been done to them during the conflict. Those now stay as the settler saw them, unless the choice is the original itself.
- **After a tester (aims-9):** a new figure took the look of the first equal characters in the conflict. It now takes it only from characters that the original lacks.
- **Test:** `TestASettlementsNewFigureIsNotFormattedLikeAnEqualOneElsewhere`, `TestASettlementBringsBackTheStructureOfItsWords`, `TestASettlementKeepsWhatItsWordsWereGivenDuringTheConflict`.
