# disks-4: twelve untracked changes in a reply were not listed

- **Found by:** an independent reading of the code, and then a tester.
- **How it showed:** A stored value, a rearranged equation, a form or a link in a note, white words in a text box and the like each gave no suggestion.
- **Cause:** A reply was compared by a list of known things, and all else passed.
- **Fix:** The package `survey` makes a fact of every element and attribute that applies to a character, through styles and the theme, and compares those wherever both files have the same words. What may differ is listed in its `saving.go`. Equations are compared with their structure, and text boxes with their spaces.
- **Not taken:** Comparing everything whichever editor saved the file. A save in LibreOffice then gave 5 to 22 notices for each real file. So a few properties count only if both files name the same editor.
- **Cost:** Each reply reads both files once more, beside its other work: 2.4 s instead of 1.9 s for 3 million characters on three cores, and 200 bytes for each run. Of 11 real files that LibreOffice can open and save, 7 then give no notice, 3 give one and 1 gives three, where it has reordered text boxes and updated a date. Of 1,350 random changes to any element or attribute, about 20 move a pixel in LibreOffice and are not listed: mostly values that the standard forbids, sizes for other scripts, and a renamed bookmark. In 330 random negotiations, 3 had a needless notice, where like words were paired by chance.
- **Test:** `TestAChangeThatLeavesTheWordsIsListedWhereverItLies`, `TestAChangeOutsideTheParagraphsIsListed`, `TestARandomChangeToAnyPropertyIsListed`, and with `make word`, `TestNearlyAllThatLibreOfficeShowsOtherwiseIsListed`.
