# check-7: a reservation was answered after 5.7 s

Found by an independent check of the fixes.

## How it showed
`verify --seed 173768 --faults extended,drain,handover,hung-disk,short-disk,reset-return --nodes 2 --docs 12 --secure --tools --batches --duration 100s`, at 1ca5678.
A reservation got its 503 `cut_off` after 5.72 s, while both other sites were restarting. Nothing was lost.

## Cause
Read from the code, since the record has only the two times. A node counts the credential's other holds, which since [spend-13](spend-13.md) can take rounds with the other sites.
Only then does the replica's own wait of 3 s begin, and nothing bounded their sum.

## Fix
The handler answers 503 after 4 s. The node goes on, so the claim on the credential's bound lasts for as long as the hold may still be made.

## Tests
A new case in `TestRequestsOfSeveralStepsShareOneDeadline`, which fails without the fix. The seed then held.

## Cost
A goroutine and a timer for each reservation. One that would have succeeded after more than 4 s must be sent again.
