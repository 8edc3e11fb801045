# access-3: a 403 in a batch could be missing from the audit log

## How it showed
Found by a tester of access. The edit named another agent's reservation.

## Cause
Only the refusals of a batch's first checks were recorded.

## Fix
They are recorded from the final outcomes.

## Cost
None.

## Tests
`TestARefusalByTheHostOfABatchedEditIsRecorded`.
