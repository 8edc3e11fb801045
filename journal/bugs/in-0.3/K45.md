# K45: the spend report gets 503 for a day with millions of sums (open)

## How it showed
The documents gave it as a limit. It was not reproduced.

## Cause
The report must be made within four seconds: see [spend-late-1](../spend-late-1.md).

## Why it is open
No fix was tried. The answer is a refusal and never wrong, and the ledger of such a day can still be read.

## Tests
None. It takes millions of rows, and then depends on the speed of the machine.
