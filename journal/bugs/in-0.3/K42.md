# K42: an overrun is in no ledger (open)

## How it showed
The documents gave it as a limit. Its name in the known issues is `overrun-1`. It was shown on the pool's own code only.

## Cause
What a day cannot cover is added to its `overrun`, with no row.

## Why it is open
By the contract, the ledger adds up to `spent`, which never passes the limit. So no row of it can have an overrun's tokens. A list of its own needs a new kind of archived record, and so a new format. That was not tried.

We weighed dropping the excess after a restore, since a debt that the day cannot cover must have been lowered by a report that is lost. But the excess may also come from a hold whose release was lost, and two shards may each shrink a debt by all of it.
Real spending would then go unrecorded, where it is now withheld from the next day. So that was not built.

## Tests
`TestBugACallWhoseReportWasLostBecomesAnOverrun`.
