# files-10: their 10⁶ in a note went out as 106

**Found by** a tester of the fixes, on real nodes.

**How it showed.** They added a raised 6 to a note. Once accepted, the file for signing had it plain.

**Cause.** New words in a note's XML always took the look of those beside them.

**Fix.** Words from a reply keep their own emphasis and script, pending or accepted (`docx/held_looks.go`).

**Cost.** None.

**Test.** `TestTheirNewWordsInANoteKeepTheirScript`.
