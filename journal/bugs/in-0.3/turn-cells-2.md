# turn-cells-2: a table that both sides change over several rounds can come out wrong (partly fixed)

**Found by** the project's random negotiations over a table. With reply-again-1, 26 of 3,000 failed in release 0.3.

**How it showed.** The sent file, or the text once all is accepted, has a wrong cell, line break or word.

**Cause.** There are several. Each seed was traced through its last round:

| seed | what goes wrong |
| --- | --- |
| 100 | We delete an empty last cell of a row. The turn takes it for LibreOffice's filler, and leaves it out. |
| 1417, 2372, 2949 | We delete across the end of a cell that has pending paragraphs of theirs. Those still name the cell, so the turn tracks a cell's last end, or cuts the table in two. |
| 1216, 2236, 2791 | Their file tracks the last end of a cell, or the one before a table. We take that end to stay, and the test's own reader drops it. Which is right needs Word. |

**Fix.** A turn no longer leaves words behind the last end that a cell keeps. Seed 2949 now passes, and 1417 fails only in a later round. Storing each cell's ID with the turn would mend none of these: the first four go wrong while the turn is written against their file, and the others in reading that.
The rest of the second kind needs a pending paragraph to be outdated, or to change cells, when an edit joins its cell to another.

**Options that lost.** An independent check tried reading each sent file back to test both laws. It caught 3 of 5 broken files, and objected to 5 of 197 good negotiations.

**Test.** `TestTheLawsOfANegotiationHoldInATable` has seed 2949. The others are in `TestBugTheLawsHoldInATextThatIsMostlyATable`.
