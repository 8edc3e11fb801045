# turns-4: a right reference was listed, with a wrong number proposed (also turns-5)

- **Found by:** a tester of the fixes for turns and references.
- **How it showed:** A reference was corrected ahead of the new clause that called for it, as by two suggestions. Or somebody rightly typed a number that an earlier reference had been corrected from. The turn got 409.
- **Cause:** Our fix for [K8](K8.md). It bound a retyped number to the clause that then had it, and the record of a number outlived its references.
- **Fix:** A retyped reference is also right while the clause that it meant before has its number. If neither has, it is listed with no proposal. A number that has been corrected anywhere is worked out afresh when a plain edit types it again.
- **Cost:** If a reference is really pointed at the next clause, and one is then added above both, that looks like a correction, and is not listed. The record of a reference that was deleted, and not corrected, still counts for the next.
- **Test:** `TestAReferenceThatWasCorrectedOrRightlyTypedIsNotListed`.
