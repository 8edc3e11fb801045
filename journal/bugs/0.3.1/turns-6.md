# turns-6: a suggestion's reference to its own new clause goes out of date unlisted

- **Found by:** a tester of the fixes for turns and references.
- **How it shows:** One suggestion adds a clause and cites it. Another clause is added above before it is accepted.
- **Cause:** The new clause has no lasting ID until then, so [K8](K8.md)'s record is made at the acceptance.
- **Fix:** A suggestion of plain patches names such a clause as the line before or behind one of the line feeds that it writes. The acceptance puts that line's ID in the record (`read/meanings.go`). A suggestion of structure already has its lasting IDs, and now records those.
- **Not taken:** Drawing the IDs from the suggestion's key. Their count depends on the text at the acceptance, and 0.3 would plan the same decision with other pins.
- **Cost:** Both plans go through the new words once more, if they cite a number. No entry applies differently. As with K8, nothing is recorded if a node of 0.3 takes the suggestion or accepts it.
- **Test:** `TestASuggestionsReferenceToItsOwnNewClauseIsListedIfThatIsRenumbered`, for four ways to add the clause, with and without a renumbering.
