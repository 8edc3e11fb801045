# connectors-7: `to-check` did not print rival wordings of a note

Found by a second tester of the clients.

## How it showed
`confirm` then discarded a wording that nobody had seen.

## Cause
The command left that field out.

## Fix
It prints them.

## Cost
None.

## Tests
`TestAListShowsAllThatTheNextCommandWouldDo`.
