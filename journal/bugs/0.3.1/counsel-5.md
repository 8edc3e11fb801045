# counsel-5: a counter to a deleted row or clause is misplaced

**Open, with no marked test.** Found by an independent tester, on real processes. No fix was tried.

## How it showed
A counter to their deletion of a whole row or clause lands in the next row's cell, outside the table, or at another level, unlisted. Reject the change and edit the words instead.

## Cause
`ops/word/counter.go` plans their deletion first, and then inserts our words before whatever follows. It should rewrite the agreed words.
