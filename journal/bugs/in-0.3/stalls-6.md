# stalls-6: a starved node passes the least memory budget

**Open.** Known from the project's own documents and journal.

## How it shows
A node [reached 276 MB of 256](../stalls-6.md#cost) on three cores, while the contract's history was indexed.

## Cause
A replay may take half of what the texts leave of the heap, whatever the connections of waiting clients take. That this explains the run is inferred.

## Fix
No fix was tried.

## Test
`TestBugTheContractItsReplayAndWaitingClientsPassTheLeastBudget` is marked as expected to fail.
It adds up what the three are allowed at once: 190 MB of a heap of 173. It measures no process, since a peak of resident memory is not certain.
