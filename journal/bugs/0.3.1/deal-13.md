# deal-13: accepting an updated reference in a note killed it

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** Word updated a reference in a footnote from 3 to 4. Once accepted, it was plain words, and stayed 4 when its clause became 5.

**Cause.** The new words of a change in a note had no range, and an export could write only plain words into a note's XML.

**Fix.** They get a range for each reference, as do the words of a new note. An export makes a field of each that the XML lacks (`story.WithFields`), pending or accepted.

**Cost.** A reworded note with references is read once more in each export.

**Test.** `TestANumberThatWordUpdatedGoesOnFollowingItsClause`, `TestTheirNewReferenceFollowsItsClause`.
