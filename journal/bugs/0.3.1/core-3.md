# core-3: the usage listed no agents while another day's was being added up

Found by a tester of the core.

## How it showed
Two days' usage was asked for at once. One answer had `"spent": 100, "stale": false, "agents": []`.

## Cause
A request waited for whichever sum was running, and took a sum of another day, or none within half a second, for an empty list.

## Fix
It waits for a sum of its own day. If there is none by its deadline, the answer says that it is stale.

## Cost
The first request for a day may wait for longer than half a second.

## Test
`TestDaysThatAreAskedForAtOnceEachListTheirOwnAgents`.
