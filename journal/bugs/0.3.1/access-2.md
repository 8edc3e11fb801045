# access-2: the audit record of a large wall did not say whom it keeps out

## How it showed
Found by a tester of access. The record ended in the 32nd document.

## Cause
It was cut at 1,000 characters, and its groups were joined by spaces.

## Fix
It has all the terms, and each group is in quotation marks.

## Cost
A record can be as large as its request.

## Tests
`TestAWallsRecordHasAllItsTerms`.
