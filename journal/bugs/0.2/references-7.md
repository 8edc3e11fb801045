# references-7: references that nobody had renumbered were rewritten

A tester of the fixes of [references-1](references-1.md) and [references-2](references-2.md) found it. Those fixes caused it.

## How it showed
1. A new Part began between "paragraph 2" and its target. The export said "paragraph 1 Part A2".
2. `update_references` made "the 2 Schedule" of "the second Schedule", a field with `\* OrdText`.
3. A document that an earlier build had imported, and that nobody had edited, went out with "II.Section 2" for "II.2".
4. After a renumbering, "2b" became "b".

## Cause and fix
1. A reference was lengthened by any levels. Now it is only by those that can be read when joined, unless its clause has gone to a level with other words.
2. Such words were taken for a label. A field that spells its number out is left alone again.
3. Earlier imports recorded labels without their stops, so they seemed to have changed. They are now compared in that form.
4. "2b" had the shape of one number. It now has that of two.

## Tests
`TestAReferenceIsNotLengthenedByLevelsThatRunTogether`, `TestAReferenceIsRenumberedInTheFormThatItHad` and `TestAReferenceWithTwoLevelsKeepsBoth` in `docx`, and `TestALabelIsKnownAsEarlierImportsRecordedIt` in `structure`.

## Still open
The first two keep their words, as they did before those fixes, and so can name the wrong clause until Word updates them. `TestAReferenceThatWouldNeedToNameAnotherPartIsLeftToWord` shows the first.
A reference that `update_references` has made "Article I.Section 1", in a list that says "ARTICLE", also keeps those words when its clause becomes an Article again.

## Since 0.3
Such a reference is listed, and marked for Word to update. `TestAReferenceThatWouldNeedToNameAnotherPartIsLeftToWord`.
