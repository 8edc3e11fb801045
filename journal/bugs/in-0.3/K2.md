# K2: their changes of font, indent, spacing, border and layout were not listed

- **Found by:** the limits of 0.3.
- **How it showed:** Such a reply gave no suggestion.
- **Cause:** They were not among the properties that are compared.
- **Fix:** The survey of [disks-4](disks-4.md) lists them. **Left:** they are not taken over, ours of those kinds go out untracked, and their new words come without controls.
- **Cost:** None of its own.
- **Test:** `TestARandomChangeToAnyPropertyIsListed`.
- **What is left** is shown by `TestBugOurChangeOfFontGoesOutTracked`.
