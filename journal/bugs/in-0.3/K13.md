# K13: accepting an old suggestion can name innocent rivals (partly fixed)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** A suggestion from before format 12 is accepted after its base has expired. Its conflict names an edit that a merge would not have met.

**Cause.** After a race the index does not know what each author had seen, so it errs towards naming: see [old-suggestion-1](../old-suggestion-1.md).

**Fix.** If the index names an edit only because of a race, the text is replayed from the suggestion's base, with the lookouts that it lacks. An edit that those have not met is left out. **Still open:** a raced edit that landed right beside the suggestion, which an older test demands to be named; the author's own edits; and a suggestion with over 100,000 edits since its base.

**What failed.** The first replay met nobody, since a replayed text ignores conflicts.

**Cost.** Such an accept holds a second copy of the text, and replays those edits. That has not been timed.

**Test.** `TestAnEditThatLandedElsewhereInARaceIsNamedJustIfAMergeWould`. `TestBugTheHistoryNamesInnocentRivalsOfAnOldSuggestion` shows what is left.
