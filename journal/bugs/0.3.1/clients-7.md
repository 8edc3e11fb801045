# clients-7: MCP wrote U+FFFD for half of a surrogate pair

Found by a tester of the clients.

## How it showed
The edit was applied and charged, where the API gives 400.

## Cause
The MCP library decodes leniently. The Go client's encoder did the same to a string that is not UTF-8.

## Fix
Every tool checks its raw arguments, on either transport. The Go client refuses such a string.

## Cost
One more pass over the arguments.

## Tests
`TestHalfOfASurrogatePairIsRefused` and `TestAStringThatIsCutWithinACharacterIsRefused`.
