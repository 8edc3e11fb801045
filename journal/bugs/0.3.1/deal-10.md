# deal-10: an export overwrote the number that they typed into a reference

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** They changed 3 to 4 within the field, to mean another clause. We accepted that. After a renumbering, the export named the first clause again.

**Cause.** Any new words within a field were taken for Word's own.

**Fix.** New words count as computed only if they are the target's number in their file, with its changes accepted or rejected, or if the sent file had them. Any others count as retyped: they go out as plain words, and are listed. The same holds for an imported redline, and in notes, headers and text boxes. A change from 3.1 to 3.2 is widened to the whole number, since half of it cannot be judged.

**Cost.** A number that Word computed halfway through their work, and that they did not update again, is listed too.

**Test.** `TestANumberThatTheyTypedIsListedAndNeverOverwritten`.

**Numbers that 0.3 accepted** have no such record, and since [rescue-7](rescue-7.md) they follow their clause. But the imported file and every reply are stored for as long as the document is. So the list To check has such a reference as `unjudged`, unless one of those files shows that Word wrote its number.
Only a document that has such a reference reads its files, and a node remembers the result. `TestANumberThatTheyTypedForAnEarlierBuildIsListedOnceItsClauseMoves` shows it. Both cases were also run on three real nodes that were upgraded from 0.3.
