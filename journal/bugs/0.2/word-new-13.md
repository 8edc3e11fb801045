# word-new-13: a file's comment on a tracked insertion had no words once that was accepted

## How it showed

A tester of the clients and connectors found it. A comment on "45", which replaced "30", was listed with `from` equal to `to` after the acceptance. The export had it right.

## Cause

The comment's pins were set in the agreed text, which did not have those words. Words that are put at either end of a range stay outside it.

## Fix

An imported insertion carries a pair of pins for each comment on its words, which its acceptance adds. The list stretches the comment over what is left between them (`review/cover.go`).

## Tests

`TestACommentOnAnInsertionHasItsWordsOnceThatIsAccepted`, in `docx`.

## Cost

A new use of the pin that starts a comment, in format 9, and one more pass over those pins for each list. An insertion is told of at most 32 comments.
Files that an earlier build imported are not mended. The comment's `quote` is still the agreed words at the import, and pages still go by its own first pin.
