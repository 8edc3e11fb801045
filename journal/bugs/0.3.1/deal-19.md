# deal-19: a reference kept a wrong number when its clause returned to its first number

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** They added a clause, and Word updated a reference from 3 to 4. We accepted both, and later deleted the clause. The file for signing said 4, and nothing was listed.

**Cause.** A reference is left alone while its target has the label that it had at the import. That took its words for the imported ones, though a tracked change had replaced them.

**Fix.** An import and a reply judge each new number against their own file (`docx/new_numbers.go`), and record the result in the tag of the new words. One that Word computed follows its clause from then on. A number that 0.3 accepted has no such record, so it is listed as retyped while its target is back at its first number: see [rescue-7](rescue-7.md).

**Options that lost.** Following every changed number would overwrite one that a person typed (deal-10). Listing every one would stop each turn after Word has updated its fields.

**Cost.** One more pass over the file, only if a change lies in a reference. No new format: the tag has the same fields.

**Test.** `TestANumberThatWordUpdatedGoesOnFollowingItsClause`, `TestANumberThatAnEarlierBuildAcceptedIsListedOnceItIsWrong`, and `TestAReferenceIsRightOrListedWhateverIsDecided`, which also passed with 50 seeds in each of the four places.
