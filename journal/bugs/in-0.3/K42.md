# K42: an overrun is in no ledger (open)

## How it showed
The documents gave it as a limit. Its name in the known issues is `overrun-1`. It was shown on the pool's own code only.

## Cause
What a day cannot cover is added to its `overrun`, with no row.

## Why it is open
By the contract, the ledger adds up to `spent`, which never passes the limit. So an overrun needs a list of its own, and a new kind of archived record. That needs a new format, and was not tried.

## Tests
`TestBugACallWhoseReportWasLostBecomesAnOverrun`.
