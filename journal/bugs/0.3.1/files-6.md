# files-6: a comment was doubled if its clause moved and its date shifted

**Found by** a tester of the fixes, on real nodes.

**How it showed.** Their reply moved a commented clause, and had the date an hour off.

**Cause.** The fix of [deal-17](deal-17.md) knew a paragraph only by its place.

**Fix.** A paragraph with the words that it was sent with is the same too.

**Cost.** None.

**Test.** `TestACommentOnAClauseThatTheyMovedIsTheSameWhateverItsDate`.
