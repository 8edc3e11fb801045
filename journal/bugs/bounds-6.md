# bounds-6: an administrator's flood of revocations delays everyone's edits

This is open.

## How it showed
In an independent check, one administrator made 2,884 revocations in 15 s, and a bystander waited 3.1 s. The administrator could still be revoked.

## Cause
Revocations are kept for ever, with no bound. For each new one, a node builds both of its indexes again from the whole list, on the goroutine that reads the link.

## Fix
None yet. The indexes should grow in place.
A bound needs care: a revocation does not say who made it, and a bound on all would let one administrator prevent its own.

## Tests
`TestBugEachRevocationCopiesAllTheOthers`.

## Cost
None.
