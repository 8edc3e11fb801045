# K13: accepting an old suggestion named innocent rivals

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** A suggestion from before format 12 is accepted after its base has expired. Its conflict names an edit that a merge would not have met.

**Cause.** After a race the index does not know what each author had seen, so it errs towards naming: see [old-suggestion-1](../0.3/old-suggestion-1.md).

**Fix.** If the index names any edit after a race, the text is replayed from the suggestion's base, with the lookouts that it lacks. An edit that those have not met is left out. The replay stops at the last such edit, so it does not matter how many have come since.
**Left:** a race that came over 100,000 edits after the base is judged by the index alone, since an accept has no time for more. So is one whose suggestion has no base, or whose history has a hole.

**What failed.** The first replay met nobody, since a replayed text ignores conflicts.

**Cost.** Such an accept holds a second copy of the text, and replays those edits. That has not been timed.

**Test.** `TestAnEditThatLandedElsewhereInARaceIsNamedJustIfAMergeWould`. `TestTheHistoryMissesNoRivalInARace` and `TestAfterARaceTheHistoryNamesJustTheRivalsThatAMergeWouldHave` demand just the merge's rivals, and passed on 15,000 histories each.
The second replaces a test that compared with the same changes made one after another. That demanded edits which no merge would name.
