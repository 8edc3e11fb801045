# K17: history, IDs and ledgers expired early if all clocks jumped ahead (partly fixed)

## How it showed
The documents gave it as a limit. It was shown at the gate only, since a running node has no way to be given another clock.

## Cause
Data expires by the slowest site's clock, which is no guard if one time server misleads all three.

## Fix
That time now runs no faster than the process, from the middle clock at the moment when all three had first been heard.

## What is left
A node that starts while all three clocks are fast believes them. A stored count of running time would cover that. But it cannot tell a jump from a long stop or a true correction, and a cluster that was founded on slow clocks would then delete nothing for years.

## Cost
If two clocks were behind at a node's start, or its machine has slept, data is kept that much longer until the node restarts.

## Tests
`TestNothingExpiresEarlyWhenAllClocksJumpAhead`. `TestBugDataExpiresEarlyAtANodeThatStartsAmidFastClocks` shows what is left, as `clocks-1`.
