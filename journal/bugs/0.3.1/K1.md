# K1: words made unreadable by a style or a shape were not listed

- **Found by:** the limits of 0.3.
- **How it showed:** Shading in a style, a shape over the words, the colour of the page and a change within an embedded file gave no suggestion.
- **Cause:** Only a few of the words' own properties were checked.
- **Fix:** The survey of [disks-4](disks-4.md) lists them. Whichever editor a file names, a shape that comes to cover the text is listed, and so is a new colour in the place of one that was spelled out. LibreOffice rewrites tabs and borders whenever it saves. So tab stops count in the paragraphs that have a tab, and borders by the lines that each cell gets, wherever those are stated.
- **Left:** between two editors, the lines that a table's style gives to only some rows or columns, and the other rows of the documented table of what saving changes.
- **Cost:** Of 15 files that LibreOffice saved, none gained a notice for a tab or a border.
- **Test:** `TestAChangeThatLeavesTheWordsIsListedWhereverItLies`, `TestAChangeOutsideTheParagraphsIsListed`.
- **Also:** `TestAnotherEditorsChangeToTheFillOfAShapeIsListed`. `TestAnotherEditorsChangeToATabOrABorderIsListed`.
