# K45: the spend report gets 503 for a day with millions of sums (open)

## How it showed
The documents gave it as a limit. It was not reproduced.

## Cause
The report must be made within four seconds: see [spend-late-1](../spend-late-1.md).

## Why it is open
No fix was built. The answer is a refusal and never wrong, and the ledger of such a day can still be read.
Sums for each grouping, in the report's order, would mend it. Letting a retry take the result of the attempt before would not: that could lack the caller's own latest charges.

## Test
`TestBugADaysSpendIsAddedUpFromEverySpendersSum` is marked as expected to fail. It counts the sums that are read, and times nothing.
