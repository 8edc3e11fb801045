# connectors-5: `settle` deleted words that `conflicts` had not shown

Found by a second tester of the clients.

## How it showed
A third person typed straight after two rivals. The list had only the rivals, and settling deleted her words too.

## Cause
A conflict's range takes in later typing, which no wording has.

## Fix
The command reads the range at the list's version, and prints it. The TypeScript example does the same.

## Cost
One read for each conflict.

## Tests
`TestAListShowsAllThatTheNextCommandWouldDo`.
