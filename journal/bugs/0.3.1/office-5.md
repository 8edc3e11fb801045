# office-5: our clause was left in a list of its own

- **Found by:** a tester of ordinary office work.
- **How it showed:** They changed "1." to "Article 1" while we added a clause: "Article 1, Article 2, 1., Article 3".
- **Cause:** That of [office-1](office-1.md).
- **Fix:** The same. Our clause is counted with the others. It keeps the look that its number had when we wrote it.
- **Cost:** None of its own.
- **Test:** `TestOurNewClauseIsCountedWithThoseThatTheyGaveAnotherLook`.
