# story-1: a revert left out an edit that had been retried at another site

Found by a tester of the core, with story-5.

## How it showed
The revert's base had the edit, and it proposed nothing. After a restore that was retried, it proposed words that their author had withdrawn (story-5).

## Cause
It judged an edit by the copy that its own site had applied first, and took the copy of one's own restore for somebody else's.

## Fix
A version has an edit if it has any copy. Only a restore's first copy counts.

## Cost
A revert on an older base, or after a restore, reads its author's blocks twice.

## Tests
`TestARevertTakesAnyCopyOfARetriedEditForThatEdit`.
