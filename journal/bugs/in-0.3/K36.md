# K36: pipelined headers pass the memory budget

**Open.** Known from the project's own documents and journal.

## How it shows
Some memory is in no share, so several credentials can pass the budget, against promise 11.

## Cause
The bytes that come with a known client's request stop counting with its header, though they may begin the next one.

## Fix
No fix was tried. Keeping them counted, as a stranger's are, would charge every idle connection 18 times its last header.

## Test
`TestBugPipelinedHeadersPassTheConnectionsShare` is marked as expected to fail.
Ninety connections count for 2.9 MB of a share of 4.2, and keep 6.9 MB alive. Walls, shares, revocations and reported debts are not shown.
