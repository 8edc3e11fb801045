# known-15: an old joined conflict forgets the IDs of its middle parts (open)

[The earlier entry](../0.2/known-15.md) has who found it, the cause and what was tried. Nothing new has been built.

No usable version lists such an ID, and the request is refused. The history has no index by conflict, so finding one would mean a replay of all of it for any unknown ID.

`TestBugAnOldJoinedConflictForgetsTheIDsOfItsMiddleParts` shows it.
