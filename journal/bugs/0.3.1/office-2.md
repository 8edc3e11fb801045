# office-2: an undecided list of theirs began again in the next round

- **Found by:** a tester of ordinary office work.
- **How it showed:** "Part I, Part II, Part I".
- **Cause:** Lists were paired only by the agreed paragraphs.
- **Fix:** A list that only pending paragraphs have is paired by those.
- **Cost:** Such a reply is compared once more.
- **Test:** `TestTheirUndecidedListGoesOnInTheNextRound`.
