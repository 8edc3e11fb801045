# history-new-2: an entry is cut for a rival that the listed version lacks

This is open.

## How it showed
Two sites delete the same 32,768 characters. At a version with only the later deletion, its entry has 16,384 of them and says `truncated`. A site that has yet to hear of the rival gives them all.

## Cause
An entry's words are read once, in [the order of all edits](operator-9.md). They are cut where a rival has deleted them first, so that tiny edits on an old base cannot each cost the disk a whole document.

## Fix
None was tried. The words could be read from a replay of the edit's base when such an entry is listed.

## Tests
`TestBugAnEntryIsCutForARivalThatItsVersionLacks`.
