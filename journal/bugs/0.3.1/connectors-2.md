# connectors-2: a large call that was refused from its headers cost its whole hold

Found by a second tester of the clients.

## How it showed
The provider gave 429 and hung up without reading 3 MB. Four such calls cost 12 million tokens.

## Cause
Any failure after the connection was made counted as unknown.

## Fix
A request that was not written to its end is free, since no model can have run. One that the kernel had wholly taken stays unknown.

## Cost
A failed call may wait up to a second for its writer.

## Tests
`TestACallThatWasNeverWhollySentIsFree`.
