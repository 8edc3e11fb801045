# stores-1: audit records still ended a node whose disk was full

## How it showed
A tester of [core-2](core-2.md) filled a secure node's disk. It exited after a few hundred audit records, even if all were made at another site.

## Cause
The audit log and the revocations may use the disk's reserve, and never asked whether any of it was left.

## Fix
Their writes are refused in the last 8 MB. Both already treat a refused write as a failing disk's.

## Cost
Such a node records nothing, and fetches what it missed once there is room.

## Test
`TestANodesOwnRecordsUseTheReserveButNotItsLastBytes`, of the rule alone. The tester's case needs a file system of its own.
