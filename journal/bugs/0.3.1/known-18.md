# known-18: an old, long comment can take another's word for its own (open)

[The earlier entry](../0.2/known-18.md) has who found it, the cause and what was tried. Nothing new has been built.

One site would have to follow each such comment through the history, and log which characters are its own. A read cannot ask the history, since sites differ in how much of that they have. Nor does the history's index have an entry for a comment, so its version would first have to be sought in the log.

`TestBugAVeryLongCommentTakesAnothersWordForItsOwn` shows it.
