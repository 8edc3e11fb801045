# hidden-reverted-1: reverting an old edit showed the hidden words that it had deleted

**Fixed.** Found by [an independent check](../../measurements/check-of-sheets.md) of data that 0.2 had written.

## How it showed
An edit from before format 12 deleted hidden words, and was reverted after the upgrade. They came back visible and unlisted.
In one document the clean export went from 1 such stretch to 5, where 0.2 ended with none.

## Cause
Such an edit has no record of the looks that it deleted. So its revert wrote plain words, which took the look of their neighbours.

## Fix
A revert replays the text to just before each old edit of that author's that deleted something, and reads from the pins which of those words were hidden.
It puts them back by the rule for plain edits, and then paints them hidden. So they are listed to check, like all words that were hidden before the upgrade.
If the history cannot give that text, the revert fails. That document's clean export now ends with none.

The index could have recorded this as it replays. But an index that 0.2 made is kept, so that would have missed the very edits in question.

## Tests
`TestRevertingAnOldDeletionKeepsItsHiddenWordsHidden`, and `TestThePinsHideWhatTheirSheetHides` on the stored documents of older formats.

## Cost
A revert that reaches back to old deletions replays that part of the history once, in a plain document too. If the document says anything of hiding, it also goes through the paragraphs once for each such edit.
On 23 small upgraded documents no revert took over 0.11 s, before or after. A large one was not timed. Edits, and reverts of new edits, do no more than before.
