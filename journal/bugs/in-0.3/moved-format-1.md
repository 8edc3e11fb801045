# moved-format-1: a plain move drops formatting that it had not seen (open)

**Found by** reading the fix of [connectors-11](connectors-11.md).

**How it shows.** One person makes a word bold while another moves its clause. The moved clause is not bold, and nothing is listed.

**Cause.** A move deletes the words and inserts a copy of them as its base had them. The paint lands on the deleted characters.

**Fix.** None was built. Each copy of a retried edit must get the same plan, so a move cannot look at anything newer than its base.
The merge could mark a paint on characters that a concurrent edit deleted, as it marks rival words, but that needs a new format. Or both edits could write one register for the line, whose rival heads would be listed; every formatting would then cost a register for each line.

**Test.** `TestBugAMoveDropsFormattingThatItHadNotSeen`.
