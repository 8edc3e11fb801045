# check-8: an MCP tool that ran out of time gave a code that the API does not have

## How it showed
Found by a tester of the core, with `blackbox -seed 910007 -loads mix,revert,restore -flood -duration 270s`: three calls ended with `unreachable`. Nothing was lost.

## Cause
Since [check-6](check-6.md) a tool leaves its request behind when its time is up. That looked like a network's failure, though the node is its own.

## Fix
It is `overloaded`, and still says that the outcome is unknown.

## Tests
`TestAnMCPToolEndsInTimeThoughItsRequestGoesOn`, which now demands the code. The run of four minutes was not repeated.

## Cost
None.
