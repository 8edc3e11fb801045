# reply-outdated-1: their change beside a table was outdated, though we had changed nothing

## How it showed
We ended a cell with a table, or joined a paragraph to the cell below. The other side wrote right there, and their change could not be accepted.

## Cause
Word needs a paragraph behind a table that ends a cell, and cannot join words to the cell below them. So the sent file had a paragraph's end that the text lacked, and that looked like a later edit of ours.

## Fix
Such an end no longer counts as sent. Their wording adds it, if it has it (`dropEndsOfTheFile` in `docx/reply.go`). While the paragraph that closes a cell is empty, it is nobody's change (`isFiller`).
A place in the text for that paragraph would have needed an end of no width in every offset that a reply works out.

## Tests
`TestTheirWordsBehindATableThatEndsACellCanBeAccepted` and `TestTheirChangeToWordsThatWeJoinedToACellCanBeAccepted`.

## Cost
A reply to a file with such an end is compared with the text once more.
