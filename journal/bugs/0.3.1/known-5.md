# known-5: a conflict cuts a long insert that has since been changed (open)

[The earlier entry](../0.2/known-5.md) has who found it, the cause and what was tried. Nothing new has been built.

The history has the words, but only for a time, and not at a site that has just been refilled. One version would then have two lists. Keeping them in the text changes what an entry does, and needs a new format.

`TestBugAConflictCutsALongInsertThatHasBeenChanged` shows it.
