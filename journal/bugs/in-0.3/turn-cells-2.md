# turn-cells-2: a table that both sides change over several rounds can come out wrong (open)

**Found by** the project's random negotiations over a table. With reply-again-1, 26 of 3,000 failed in release 0.3.

**How it showed.** The sent file, or the text once all is accepted, has a wrong cell, line break or word.

**Cause.** Rows and cells are paired by their words, even between our own two versions, because a turn does not store which line and cell each part of its file was. The seeds were not traced one by one.

**Fix.** None yet, and none was tried in this round. The plan is to store those IDs with each turn, and to replace a whole table where pairing is in doubt.

**Options that lost.** An independent check tried reading each sent file back to test both laws. It caught 3 of 5 broken files, and objected to 5 of 197 good negotiations.

**Test.** `TestBugTheLawsHoldInATextThatIsMostlyATable`.
