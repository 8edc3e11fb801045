# word-new-23: a split stretches a link over the whole new clause

## How it showed

A tester of the fixes of [word-new-17](word-new-17.md) and [word-new-18](word-new-18.md) found it. A clause ends "Risk passes under clause 1", with a link on the "1". A patch replaces that sentence, and the space before it, by a line break and the same words. The export has the whole new clause as the link. A content control or a bookmark is stretched likewise. No words are lost. Before those fixes the link was lost, and the others were left empty.

## Cause

`handOn` (`structure/heir.go`) asks `heirOf` for each item alone, and puts it at the end of a piece. So a pair's start goes to the first piece's end, and its end to the second's.

## Fix

A start and its end now go together, as copies (see [word-new-21](word-new-21.md)): to the same words, if the patch writes them again, and otherwise to one place (`followWords` in `structure/carry.go`).
The clauses that a patch writes again unchanged keep their links in the same way.

## Tests

`TestASplitLeavesALinkOnItsOwnWords` and `TestALinkThatEndsWithASpaceStaysBeforeASplitThere`, in `docx`.

## A bug in the fix

A tester's random suggestions showed that a note within a link now stayed there, while the export's tracked change still put it at the clause's end. The export now reads the same copies (`TestANoteWithinALinkStaysThereWhereverASplitIsAccepted`), and a comment's start, which is not copied, no longer draws the new words before such a note (`TestACommentsStartDoesNotPartANoteFromItsWordsInAnExportedSplit`).

## Cost

A search of the new words for each link. One whose words are changed in the midst of a longer patch is left with none, as it is without a split.
