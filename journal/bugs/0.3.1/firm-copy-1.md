# firm-copy-1: the hidden words of a firm's copy from 0.3 went out once it was imported (partly fixed)

- **Found by:** the fix for [operator-4](operator-4.md), which left it.
- **How it showed:** Hide words in 0.3, export with `--internal`, import that here, and export by default.
- **Cause:** Release 0.3 gave the copy no mark.
- **Fix:** The archive says who wrote its main part: only our writer gives it the first day of 1980 and puts its sizes behind it. The hidden words of such a file are of unknown origin, and stay behind. This build stamps each export that has hidden words with another time of day, so their hidden words still outlast its exports and imports.
- **What is left:** a copy that another program has saved since. It is then the same file as a draft of theirs with those hidden words, and a default export must keep those. No rule can give one input both results. The import counts the hidden words, and a turn with `against: none` keeps them back.
- **Cost:** Their hidden words stay behind too, if they came in a default export of 0.3. An export with hidden words differs from that of 0.3 in a few bytes of its archive, and in none of its parts.
- **Test:** `TestTheHiddenWordsOfAFirmsCopyFromAnEarlierReleaseStayBehind`, on a file that 0.3 wrote, and `TestTheirHiddenWordsOutlastAnyNumberOfExportsAndImports`. `TestUnfixableTheHiddenWordsOfAnUnmarkedFirmsCopyGoOutOnceItIsImported` shows what is left.
