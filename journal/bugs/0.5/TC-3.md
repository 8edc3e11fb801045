# Typed references were followed only if they spelled the label

Status: fixed. Found by an independent check.

**How it showed.** A new clause made "Section 1.1(b)" wrong where the label was "b.", and it was signed. So with "2)", "2.0", "paragraph (b) above", "1.1(a) and (b)", capitals, and "of the Lease" in the Lease (DEAL-11).

**Cause.** A clause had one name, its label, and the patterns knew few wordings.

**Fix.** A clause also has the name that its levels' numerals give. A letter alone names the nearest items, and is recorded for its own paragraph. A name in the title, or a schedule, is no other document. No number is proposed where the clause is uncertain.

**Test.** `TestATypedReferenceIsListedHoweverItsLabelIsDrawn`.

**Cost.** A reference to a schedule's paragraph is also listed when another clause with its number is renumbered. `old-citations-1` is open.
