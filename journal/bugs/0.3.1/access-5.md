# access-5: what was done through MCP was recorded with no address

## How it showed
Found by a tester of access. Neither `open` nor `refused` had `from`.

## Cause
A tool calls the API within the process, with a request that had no address.

## Fix
That request gets the address of the tool's caller.

## Cost
None.

## Tests
`TestWhatAToolOpensIsRecordedWithItsCallersAddress`.
