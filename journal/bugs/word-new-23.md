# word-new-23: a split stretches a link over the whole new clause

Open.

## How it showed

A tester of the fixes of [word-new-17](word-new-17.md) and [word-new-18](word-new-18.md) found it. A clause ends "Risk passes under clause 1", with a link on the "1". A patch replaces that sentence, and the space before it, by a line break and the same words. The export has the whole new clause as the link. A content control or a bookmark is stretched likewise. No words are lost. Before those fixes the link was lost, and the others were left empty.

## Cause

`handOn` (`structure/heir.go`) asks `heirOf` for each item alone, and puts it at the end of a piece. So a pair's start goes to the first piece's end, and its end to the second's.

## What is left

No fix has been tried. A start and its end must be handed on together, and to keep their words they need places within a piece.

## Tests

`TestBugASplitStretchesALinkOverTheNewClause`, in `docx`.
