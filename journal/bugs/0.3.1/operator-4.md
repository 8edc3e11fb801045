# operator-4: the firm's copy, imported again, sent out our hidden words

- **Found by:** a tester of the operator's tools.
- **How it showed:** Hide words, export with `--internal`, import that, and export by default: the words were there.
- **Cause:** Only the document knew that they were hidden here. The file did not.
- **Fix:** A firm's copy with anything internal has a custom property that says what. An import keeps its file whole, so each export reads the property there, and passes it on only to another firm's copy. A file with internal comments and no property is treated alike. `against: import` is refused for a copy with our suggestions or hidden words.
- **Not taken:** Marking every export, which would end "byte for byte" for an untouched file. Marking each run, which editors do not keep.
- **Cost:** No format change. Hidden words of theirs in such a copy stay behind too. A copy that 0.3 made without internal comments has no sign at all, and is still taken for theirs until a turn says `none`.
- **Test:** `TestWhatWasHiddenOrSuggestedHereStaysOursThroughEveryWayIn`, `TestTheHiddenWordsOfAnUnmarkedCopyWithInternalCommentsStayBehind`.
- **What that left** is [firm-copy-1](firm-copy-1.md).
