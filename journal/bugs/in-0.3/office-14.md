# office-14: a counter-proposal turned 10⁸ into 108

**Found by** a tester, on real nodes.

**How it showed.** They proposed 10⁷. The page's box offers "107", and we sent "108". The clean export had a plain 108.

**Cause.** Our words replaced all of theirs as one patch, and took the look of the first.

**Fix.** If their words do not all look alike, only the characters that differ are replaced.

**Left.** A plain edit that replaces the whole of "106" still gives its words one look, as the rules for plain edits say.

**Cost.** One comparison of the two wordings.

**Test.** `TestACounterKeepsTheLooksOfWhatItDoesNotChange`.
