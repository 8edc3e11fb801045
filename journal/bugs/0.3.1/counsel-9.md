# counsel-9: half of a move is accepted

**Open, with no marked test.** Found by an independent tester, on real processes. No fix was tried.

## How it showed
If they move a clause that we have since changed, only the deleting half is outdated, so accepting all leaves both wordings.

## Cause
The halves of a move are unrelated suggestions.
