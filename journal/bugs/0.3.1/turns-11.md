# turns-11: formatting was listed though other words were moved

- **Found by:** a tester of the fixes for turns and references.
- **How it showed:** One word was made bold while other words of its paragraph were moved. Nothing was lost, but the turn got 409.
- **Cause:** Our fix for [moved-format-1](moved-format-1.md) knew only the line.
- **Fix:** Each edit also records which characters. They raced only if those overlap, or if the two saw other wordings of the line.
- **Test:** `TestFormattingIsListedOnlyIfItsOwnWordsWereMoved`.
