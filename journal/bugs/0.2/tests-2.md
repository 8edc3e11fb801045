# tests-2: the tests of the links failed on a busy virtual machine

Found by CI.

## How it showed
Three tests of `internal/node/peer` timed out under the race detector: 2 MB had not crossed a loopback link in 30 s, and links went down and up all the while.
An earlier run had failed in a fourth, `TestLargeMessageIsSpreadOverBulkConnections`. The same code had passed an hour before.

## Cause
When we looked, the host withheld about a quarter of the machine's time, and [the detector's page faults](../../decisions/race-detector.md#it-came-back) each wait for all the process's other cores.
The package then spent 370 to 500 s in the kernel and 50 s in itself, and its nodes stalled for longer than a heartbeat allows. The links did right to go down.

## Fix
The Makefile tells the detector to write the shadow of an allocation in place, and not to map it anew. No limit, load or seed changed.

`TestLargeMessageIsSpreadOverBulkConnections` also had a fault of its own. It aged the connections while the last acknowledgements were still on their way, so the sender dialled new ones.
It then passed only if it looked in the moment between the two sets, or after the 15 s that those took to go idle. It now waits for the acknowledgements first.

**Tried, and failed:** that wait alone.

## Tests
The package itself, on 32 busy cores with a quarter of their time withheld. It failed 4 runs of 4 without the setting, and passed 8 of 8 with it.

## Cost
None that we measured: the package's peak memory is about 3 GB either way.
