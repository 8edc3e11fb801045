# Two changes of one figure gave a third (DEAL-1)

Status: fixed. Found by an independent check.

We changed 1,500,000 to 2,500,000, and they changed it to 1,750,000. The clean export had 2,750,000, with no conflict and nothing to check.

**Cause.** Patches are rivals only if they share a gap, a guard had only the characters that it replaced, and our own comparison ended a word at a comma.

**Fix.** `core/figure` says where a figure ends. Comparisons take it as one word. A guard reaches to its ends, for patches, planned parts and an imported file's changes. A reply's change is widened to the whole figure. A plain edit of a part of one logs that for its paragraph, and rival logs are listed as `mixed_figure`.

A check of this fix found that dates, and sums with plain spaces, were still cut up, and that Enter gave a figure another paragraph's log. So `/`, `-`, `:` and a space before three digits now join digits, and a split or a join names the paragraph that the words came from.

**Tests.** `TestAFigureIsOneWord`, `TestAChangeCutsOnlyTheFiguresThatGoOnBeyondIt`, and the stories with digits in `check/deals`. `TestNoPlantedChangeGoesUnflagged` expected "1→7" for 1,000 and 7,000, which was the bug, and now expects the whole figures.

**Cost.** A plain edit in a document with structure reads two characters on each side of each patch. One that changes a part of a figure writes a register of at most some hundreds of bytes.

**Left.** Plain text lists no typists' digits. Two typists can still mix the letters of a word. An imported file with two changes in one figure guards only their own digits.
