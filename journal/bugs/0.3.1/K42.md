# K42: an overrun was in no ledger

## How it showed
The documents gave it as a limit (`overrun-1`).

## Cause
What a day could not cover was added to its `overrun`, with no record of the call.

## Fix
The report is archived like a payment, for as long as the ledger. `GET /v1/pool/overruns` lists them, and they add up to `overrun`. Those that 0.3 applied are one row with no call.

No existing answer can carry them. By the contract the ledger has each edit once and adds up to `spent`, which never passes the limit, and the spend report adds up the ledger. A parameter would be ignored by a node of 0.3, which would then give the charges as overruns.

A call whose report a restore has lost still counts in full, as the contract says of an unknown outcome. To drop its excess could hide real spending, since that may also come from a hold whose release was lost.

## Cost
A record for each overrun, and one call. No format: 0.3 reads the record and ignores it.

## Tests
`TestAnOverrunIsListedForAsLongAsItsLedgerAndIsNoCharge`, and the overrun in `TestModelCalls`. The marked test demanded no overrun at all after a restore, and has gone.
