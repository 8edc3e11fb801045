# core-4: the retry of a replace across a CR LF got 409 once its base was too old

## How it showed
Found by a tester of the core. The request quoted a line end as LF, where the text had CR LF.

## Cause
The retry was compared with the logged edit by the length of its quotation, which was one less than the edit had deleted.

## Fix
It is compared by the words that the edit deleted, in their unified forms. Only where the history lacks those does it go by lengths, and it then allows for each line end.

## Cost
None.

## Tests
`TestAReplaceAcrossALineEndIsKnownThoughItsBaseIsTooOld`.
