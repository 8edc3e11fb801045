# K1: words made unreadable by a style or a shape were not listed

- **Found by:** the limits of 0.3.
- **How it showed:** Shading in a style, a shape over the words, the colour of the page and a change within an embedded file gave no suggestion.
- **Cause:** Only a few of the words' own properties were checked.
- **Fix:** The survey of [disks-4](disks-4.md) lists them. Whichever editor a file names, a shape that comes to cover the text is listed, and so is a new colour in the place of one that was spelled out. **Left:** such a file may change tabs and a table's borders, which LibreOffice rewrites whenever it saves.
- **Cost:** None of its own.
- **Test:** `TestAChangeThatLeavesTheWordsIsListedWhereverItLies`, `TestAChangeOutsideTheParagraphsIsListed`.
- **Also:** `TestAnotherEditorsChangeToTheFillOfAShapeIsListed`. `TestBugAnotherEditorsChangeToATabIsListed` shows what is left.
