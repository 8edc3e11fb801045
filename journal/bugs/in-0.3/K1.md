# K1: words made unreadable by a style or a shape were not listed

- **Found by:** the limits of 0.3.
- **How it showed:** Shading in a style, a shape over the words, the colour of the page and a change within an embedded file gave no suggestion.
- **Cause:** Only a few of the words' own properties were checked.
- **Fix:** The survey of [disks-4](disks-4.md) lists them. **Left:** a file that names another editor may change the fill or the order of a shape that we sent.
- **Cost:** None of its own.
- **Test:** `TestAChangeThatLeavesTheWordsIsListedWhereverItLies`, `TestAChangeOutsideTheParagraphsIsListed`.
- **What is left** is shown by `TestBugAnotherEditorsChangeToTheFillOfAShapeIsListed`.
