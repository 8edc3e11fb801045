# office-14: a counter-proposal turned 10⁸ into 108

**Found by** a tester, on real nodes.

**How it showed.** They proposed 10⁷. The page's box offers "107", and we sent "108". The clean export had a plain 108.

**Cause.** Our words replaced all of theirs as one patch, and took the look of the first.

**Fix.** If some of their characters are raised or lowered, only the words that differ are replaced. A counter that would replace a word which is partly so gets 422, and says what to do.

**Tried and failed.** Replacing only the characters that differ gave 10⁸. But a second tester then countered with "100", and got 10⁰ (papers-1). The two requests have the same form, so no rule can serve both.
The first tester's script demands 10⁸, and now meets the refusal.

**Left.** A plain edit that replaces the whole of "106" still gives its words one look, as the rules for plain edits say.

**Cost.** That refusal.

**Test.** `TestACounterKeepsWhatIsRaisedOrIsRefused`.
