# known-8: the middle of an insertion that format 8 accepted lacks the mark of a file's author (open)

[The earlier entry](../known-8.md) has who found it, the cause and what was tried. Nothing new has been built.

The history could tell, but the answer must be stored for all sites to agree once that has expired. The place for that is the conversion, which must stay the same as that of 0.3 while both builds run. It needs an entry of its own.

`TestBugTheMiddleOfAnInsertionThatWasAcceptedInFormat8HasNoMarkOnceBothEndsAreGone` shows it.
