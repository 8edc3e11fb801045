# moved-format-1: a plain move dropped formatting that it had not seen, unlisted

**Found by** reading the fix of [connectors-11](connectors-11.md).

**How it showed.** One person makes a word bold while another moves its clause. The moved clause is not bold, and nothing was listed.

**Cause.** A move deletes the words and inserts a copy of them as its base had them. The paint lands on the deleted characters.

**Fix.** An edit that formats a line, moves any of its words, or cuts it whole, writes one register for that line. Rival values show that neither had seen the other, and the paragraph is listed until a person confirms it. A cut is listed only once its paragraph is back.
A deletion and a later insertion are no move, unless an edit of the structure cut a whole paragraph that has an ID. Formatting goes with such deleted words, as with any others.

**Options that lost.** Keeping the formatting. Each copy of a retried edit must get the same plan, so a move cannot look at anything newer than its base, and the merge could do it only in a new format.

**Cost.** One small register for each line that has been formatted, moved or cut, up to 50,000 for one edit. A move in plain text counts as a change of structure in a watch, though the text stays plain. Nothing is listed if a node of 0.3 took either edit.

**Test.** `TestFormattingThatAMoveHadNotSeenIsKeptOrListed`.
