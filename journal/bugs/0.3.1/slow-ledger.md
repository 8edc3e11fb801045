# A ledger began, or was refused, after more than 5 s

A tester's lead. On links with a round trip of 2.8 s, we got the answer after 8.4 s.

## Cause
A stream gives each step its own time. A ledger has three before its first byte: its staleness, its opening and a page.

## Fix
Those share the request's deadline, but for a page from the node's own disk. A backup's ledgers have none.

## Cost
A node that is so far from its neighbours gives 503, where it gave a late ledger.

## Test
`TestALedgerIsAnsweredInTimeThoughEachOfItsStepsIsSlow`.
