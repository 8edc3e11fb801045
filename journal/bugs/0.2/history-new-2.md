# history-new-2: an entry is cut for a rival that the listed version lacks

## How it showed
Two sites delete the same 32,768 characters. At a version with only the later deletion, its entry has 16,384 of them and says `truncated`. A site that has yet to hear of the rival gives them all. An independent check found it.

## Cause
An entry's words are read once, in [the order of all edits](operator-9.md). They are cut where a rival has deleted them first, so that tiny edits on an old base cannot each cost the disk a whole document.

## Fix
If an entry is cut and had rivals, and the listed version lacks an edit that comes before it, its words are read again from a replay of that version's own edits (`readWordsAgain`). It is then cut only for the rivals that the version has.

## Tests
`TestAnEntryIsCutOnlyForTheRivalsThatItsVersionHas`.

## Cost
One replay for each such entry, which is 503 if it outlasts the request. A page ends before such an entry once it has taken a second. A list of the newest version never needs one.
