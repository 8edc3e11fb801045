# deal-12: a suggestion's note or link changed under its old ID

- **Found by:** a tester of negotiations.
- **How it showed:** "At our cost" became "At your cost" within a suggestion that we had read, and the reply counted nothing.
- **Cause:** An ID was used again if the words of the body agreed.
- **Fix:** As for [deal-11](deal-11.md): the old one is closed, and the new one is untracked.
- **Cost:** None.
- **Test:** `TestAnUndecidedInsertionThatComesBackOtherwiseIsANewSuggestion`.
