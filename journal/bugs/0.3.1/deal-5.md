# deal-5: a rearranged formula was not listed

- **Found by:** a tester of negotiations.
- **How it showed:** (A+B)/C became A+B/C with no suggestion.
- **Cause:** Only the characters of an equation were compared.
- **Fix:** `story.Formula` writes it on one line with its structure. That is compared, and quoted in the reason.
- **Cost:** None.
- **Test:** `TestAChangeThatLeavesTheWordsIsListedWhereverItLies`.
