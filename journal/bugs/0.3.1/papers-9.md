# papers-9: their comment on words that they struck went back on none

**Found by** a tester, on real nodes. Release 0.3 has it too.

**How it showed.** They strike "30" and comment on it. Here, and in the next turn, the comment had an empty range before those words.

**Cause.** Its place was read in their wording, which lacks struck words.

**Fix.** An anchor records that it begins or ends on such words, and then takes in the change there. If that is a replacement, the comment goes back on the new words too.

**Cost.** None.

**Test.** `TestTheirCommentGoesBackOnTheWordsThatItWasAbout`.
