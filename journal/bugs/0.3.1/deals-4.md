# deals-4: their rewording of a footer stopped its reference

- **Found by:** a tester of our fixes.
- **How it showed:** We renumbered a clause, and they changed other words of the footer that names it. Accepted, it fell back to its first number, and was listed.
- **Cause:** In a note or a header, their change counted as a rewording of ours.
- **Fix:** A reference there also follows if its paragraph is as recorded without their changes.
- **Cost:** None.
- **Test:** `TestAReferenceGoesOnFollowingOnceTheyHaveRewordedItsSentence`.
