# counsel-9: half of a move was accepted

Status: fixed.

**Cause.** A reply judged each hunk alone. If we had changed a clause that they moved, only its deletion was outdated, and accepting the rest left both wordings.

**Fix.** A hunk is outdated if it adds a paragraph or a sentence that an outdated one deletes, or the reverse. That is repeated until nothing changes, since one hunk can be half of two moves.
Word's own marks for a move were no use: an untracked move has none. Matching any shared words would tie changes that agree by chance.

**Left.** A clause that they move and reword is two unrelated changes. So is a move that is pending already when we change its clause: the deletion then shows as outdated.

**Test.** `TestHalfOfAMoveIsOutdatedWithTheOther`.
