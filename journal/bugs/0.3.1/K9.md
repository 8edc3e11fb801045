# K9: labels were in decimal where Word uses another script

- **Found by:** the limits of 0.3.
- **How it showed:** A clause that Word numbers 二 or ב had the label 2.
- **Cause:** Only Latin formats were known.
- **Fix:** `numbering/scripts.go` has the usual others. Ten were compared with LibreOffice up to 21. **Left:** rarer formats, numbers past 99 or an alphabet's end, and notes that restart on each page. References in those scripts are still listed, and left to Word.
- **Cost:** The labels of such a document change with the upgrade, so its table of contents may be listed to check once.
- **Test:** `TestLabelsAreInTheScriptThatWordUses`.
- **Later:** ten more formats, of which Thai letters and the traditional legal ideographs were compared with LibreOffice.
- **Then:** the first Hindi letters, and numbers that are spelled out in Thai, Hindi, Vietnamese and legal Korean or Japanese (`TestLabelsAreSpelledOutInTheirLanguage`). Those are from a model's knowledge of the languages, and were compared with neither Word nor LibreOffice.
- **Still open:** numbers past 99 or an alphabet's end, and in Hindi past 20. `TestBugAHighLabelInAnotherScriptIsDecimal` shows one.
