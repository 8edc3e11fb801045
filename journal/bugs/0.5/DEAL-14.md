# A moved clause took its section's end along

Status: fixed, but for two cases (`moved-section-end`). Found by an independent check.

**How it showed.** The last clause before a schedule was moved up. The clauses behind it were signed with the schedule's header and page.

**Cause.** A section's end followed its paragraph's ID.

**Fix.** `vocab.EndOfSection` leaves the end with the section's paragraphs that have not moved, and passes it on to those that follow. A section that moves whole takes its end along. The export and the numbering of notes both ask it.

Order alone cannot say what moved: three clauses that go down past a heading look like a heading that goes up. So the paragraph's log decides.

**Test.** `TestAMoveLeavesEveryOtherClauseInItsSection` tries eight passages at every place.

**Cost.** An export reads one register for each section, and its paragraphs' too if the last has moved.
