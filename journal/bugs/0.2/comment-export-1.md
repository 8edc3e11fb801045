# comment-export-1: an exported comment could hold more words than its range

## How it showed
A tester of the clients and connectors compared the comments of random Word files, after random edits, with their exports.
Import a comment on "in 30 days", and replace "in" with "after". The API's range was " 30 days", and the export's "after 30 days".
In one of the tester's histories it was the end that differed: a rewrite of several lines began just behind the comment, and the export took in its first word. That one was not reduced to a short case, or run again.

## Cause
An imported comment goes out between the file's own marks. Those stay around words that are rewritten, as a bookmark's do, and the comment's range does not.
The export made new marks only if the file's held too little.

## Fix
It also does so if they hold too much. An end that is still right keeps the file's mark, since that may hold a tracked insertion, which the range has only once it is accepted.

## Cost
A comment whose words were all replaced goes out with no words, as the API lists it. A reply that the file gave a wider range than its comment goes out with the comment's.

## Tests
`TestAnExportedCommentHoldsNoMoreWordsThanItsRange`, `TestAnExportedCommentKeepsTheInsertionAtOneEndWhenTheOtherIsRewritten` and `TestExportedCommentsHaveTheirRangesAfterRandomEdits`.
With 200 seeds, the last found 46 of 1,000 exports wrong before the fix, and none after it.
