# spend-new-6: without security, a reservation under another name escapes `agent_limit` (open)

## How it showed
A lead from a tester of the core, seen twice: an agent whose reservations had IDs that did not begin with its name spent more than its cap.

## Cause
A hold counts against its holder, whom the ID names. An edit that it covered counted against nobody else.

## Tried and undone
Where a document has an `agent_limit`, an edit could use only a hold that counted against its own author, and otherwise paid like any other.
A tester of that fix showed that it gave 429 to ordinary callers: without security the MCP tools reserve and edit under different names, and so does any edit with an `author`. The unused hold took the room that its edit needed.
That was worse than the bug, since without security a caller can take any name anyway. With security the two names are the same.

A cure needs one entry that ends the holder's hold and draws on the author's cap. An op has only one spender.

## Tests
`TestBugAnothersHoldTakesAnAgentPastItsCap`.
