# undo-format-2: after an undone deletion, Enter gave a clause the look of an earlier one

## How it showed
Found by the random check of undo, written for undo-format-1. In a Word document, delete from a heading to the end of a clause, undo, and press Enter at the clause's end: the clause became a heading.

## Cause
Restored words lie before the deleted ones, so the deleted LFs' marks come to lie in the last restored paragraph, and a new LF inherits from the first of them.
Any structure edit removes such marks, but not an import's, which say whose items are gone.

## Fix
A `paragraph` operation that sets nothing notes on the paragraph's mark which dead imported marks it has, and a plain edit then lends a new LF the paragraph's own. Undo sends one.
Ignoring dead marks altogether was rejected: typing a deleted LF again, and a revert, rely on them.

## Tests
`TestAParagraphCanForgetThoseThatWereDeletedInIt` (removed in 23c5599a), and "of a deletion leaves nothing for the next Enter to bring back" in `web/browser/undo.test.ts`.

## Cost
A mark may have the key `forgotten`. An edit that inserts an LF into a Word document looks up the next mark.
Where paragraphs were deleted or rewritten and not brought back by undo, an LF typed just there still takes the deleted one's properties, as docs/structure.md says.
