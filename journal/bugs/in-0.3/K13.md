# K13: accepting an old suggestion can name innocent rivals (open)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** A suggestion from before format 12 is accepted after its base has expired. Its conflict names an edit that a merge would not have met.

**Cause.** After a race the index does not know what each author had seen, so it errs towards naming: see [old-suggestion-1](../old-suggestion-1.md).

**Fix.** None yet. Replaying the text from the suggestion's base would be exact while the history lasts, at some seconds for each accept.

**Test.** `TestBugTheHistoryNamesInnocentRivalsOfAnOldSuggestion`.
