# A late neighbour's acknowledgement was thrown away

Found by tracing the upgrade tests, in which running nodes said "not answering" on crowded cores.

## Cause
When a neighbour is 200 ms late, an edit is also sent through another site. That site can only call it a duplicate if the neighbour has logged it. The neighbour then got 300 ms more, and after that the client got 503.

## Fix
It is waited for until its call is given up, after a silence of 700 ms.

## Cost
Beside a frozen neighbour, that 503 comes some 300 ms later.

## What is left
One run of 14 got "catching up to rejoin" after 3.4 s, with three copies of the test and a compiler on three cores. One shard changed view several times while the site that had just returned stopped again. That was not traced.
Five reads that an earlier run saw refused were not reproduced. We guessed at a node that wakes from a pause, but twelve tries showed nothing.

## Test
`TestANeighbourThatIsOnlyLateStillGivesItsAcknowledgement`.
