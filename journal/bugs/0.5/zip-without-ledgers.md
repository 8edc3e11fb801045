# A zip that the role `backup` took had empty ledgers

Status: fixed. Found by an independent check, as FIRM-1.

## How it showed
600 tokens were charged. `quillmesh backup` exited 0, and each file in `ledger/` had 0 bytes.

## Cause
The zip wrote its ledgers as the API does, which hides the rows that the asker may not see. The role `backup` may see none. An administrator lost the rows of restricted matters.

## Fix
A zip hides no row, as it hides no text. It is broken off if a day's rows add up to less than the pool had spent. It cost nothing.

## Test
`TestAZipHasEveryChargeWhoeverTakesIt`.
