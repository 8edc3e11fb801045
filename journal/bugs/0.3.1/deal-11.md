# deal-11: a new level or look in an undecided insertion was lost

- **Found by:** a tester of negotiations.
- **How it showed:** They made their pending clause 1.1 and struck its "not". Accepting it gave neither.
- **Cause:** A pending change stayed if its words, notes and links did.
- **Fix:** Its looks and the shapes of its paragraphs are compared too (`reply_revisions.go`). If any differs, a new suggestion takes its place.
- **Cost:** It has a new ID, and is untracked unless they tracked the difference.
- **Test:** `TestAnUndecidedInsertionThatComesBackOtherwiseIsANewSuggestion`.
