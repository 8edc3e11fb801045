# turns-6: a suggestion's reference to its own new clause goes out of date unlisted (open)

- **Found by:** a tester of the fixes for turns and references.
- **How it shows:** One suggestion adds a clause and cites it. Another clause is added above before it is accepted.
- **Cause:** The new clause has no lasting ID until then, so [K8](K8.md)'s record is made at the acceptance.
- **Fix:** None was attempted.
- **Test:** `TestBugASuggestionsReferenceToItsOwnNewClauseGoesOutOfDateUnlisted`.
