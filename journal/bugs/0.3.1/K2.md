# K2: their changes of font, indent, spacing, border and layout were not listed

- **Found by:** the limits of 0.3.
- **How it showed:** Such a reply gave no suggestion.
- **Cause:** They were not among the properties that are compared.
- **Fix:** The survey of [disks-4](disks-4.md) lists them. A turn tracks our changes of font, indent and spacing, which are all of those kinds that can be made here. Theirs stay notices that cannot be accepted, and their new words come without controls: negotiation.md has both limits.
- **Cost:** None of its own.
- **Test:** `TestARandomChangeToAnyPropertyIsListed`.
- **Also:** `TestOurChangesOfFontIndentAndSpacingGoOutTracked`.
