# stalls-6: a starved node passed the least memory budget

**Open, though the cause that we inferred is fixed.** Known from the project's own documents and journal.

## How it showed
A node [reached 276 MB of 256](../0.2/stalls-6.md#cost) on three cores, while the contract's history was indexed.

## Cause
A replay could take half of what the texts leave of the heap, whatever the connections of waiting clients took: 190 MB in all, of a heap of 173.

## Fix
The text, a replay and the connections must leave a tenth of the heap. That is checked all through a replay, so one ends if a crowd comes later.

A fixed lower bound on replays would have refused the contract's history for good on that budget, and a smaller share for connections would have refused clients.

## Cost
At 256 MB, the contract's history may get 503 while there are more than about 800 TLS connections. Peak has 550.

## What is left
**It had other causes too.** We ran Peak again for 160 s on three quiet cores, and asked for a clause's history from 130 s. The nodes were at 225 to 235 MB until some 145 s, and then peaked at 280, 283 and 305. Meanwhile 1,200 requests were retried, and the history got only 503. That is not traced, and no test shows it.
Two replays at once are each held against the connections alone.

## Tests
`TestTheContractItsReplayAndWaitingClientsFitTheLeastBudget` and `TestAReplayGivesWayToConnectionsThatComeLater`.
`TestBugACrowdOfConnectionsLeavesNoRoomForTheContractsReplayOnTheLeastBudget` shows the cost, and is marked as expected to fail.
