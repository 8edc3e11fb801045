# deal-20: a reference in a footer or a text box was neither renumbered nor listed

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** A footer named clause 2. After a clause was added above that, the file for signing still said 2.

**Cause.** Only the body and the notes had their references recorded.

**Fix.** An import gives a header, a footer or a text box that has references a slice, as a note has. The same code then follows, lists and writes them, also in a text box's copy for older programs. A document that 0.3 imported has no such slices. Its exports give each such reference its target's present number, as Word would. Its list To check is given those references from the imported file, so one whose target has gone is listed too. Such an item can only be confirmed.

**Options that lost.** Updating them in the export alone would need no record, but could list nothing, and would overwrite a number that the file had typed.

**Cost.** An import reads each header that has a field twice, and an export reads each header once more. The list of a document that 0.3 imported reads its file's headers and notes.

**Test.** `TestAReferenceFollowsItsClauseWhereverItStands`, `TestAnUnrecordedReferenceGoesOutWithItsClausesNumber`, `TestAnUnrecordedReferenceIsListedOnceItsClauseHasGone`.
