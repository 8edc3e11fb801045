# word-new-3: the note of a rewritten clause moved to the next clause

## How it showed

It was found while [known-43](known-43.md) was being fixed. A clause with a footnote was rewritten, `\n` and all. Then the next clause was, or only its first word. The footnote was then in that clause, and went with it if it was deleted.
Where one patch rewrote several clauses, the last got all their notes, even that of a clause which the patch left out.

## Cause

The pins of a rewritten paragraph's items lie just after its new `\n`, and whatever replaces the next words goes ahead of them.

## Fix

Such an edit leaves a stand-in for the items at the end of each new line (`structure/heir.go`), and a later deletion goes by that. Of rival rewrites, the first in the text has the notes.
A paragraph that is left out from among unchanged ones takes its objects with it.

## Tests

`TestANoteStaysWithItsClauseWhenSeveralAreRewritten`, `TestRivalRewritesOfAClauseLeaveOneNote` and `TestRandomRewritesLeaveEachParagraphOneStructure`, in `docx`.

## Cost

A pin for each rewritten paragraph that has items. Paragraphs that an earlier build rewrote are as before.

## Independent check

In 900 random histories, three sites rewrote neighbouring clauses at once, with and without their `\n`. In 600 more, two sites rewrote any clauses, often the same. No note was lost, doubled or moved to another clause, and every paragraph kept its properties.
