# K41: a date that the clocks come back to can lose tokens (open)

## How it showed
The documents gave it as a limit. Its name in the known issues is `clocks-3`. It was shown on the pool's own code only.

## Cause
A shard keeps its transfers for eight days on which it moved tokens. It grants nothing that it cannot check.

## Why it is open
That bound is part of the replicated state, so mixed builds would differ under another. It needs a new format, and was not tried.

## Tests
`TestBugADateThatTheClocksReturnToLosesTokens`.
