# spend-new-6: without security, a reservation under another name escaped `agent_limit`

## How it showed
A lead from a tester of the core, seen twice: an agent whose reservations had IDs that did not begin with its name spent more than its cap.

## Cause
A hold counts against its holder, whom the ID names. An edit that it covered counted against nobody else.

## Fix
Where a document has an `agent_limit`, an edit uses only a hold that counts against its own author. Otherwise it pays like any other, and the hold is given back.

## Tests
`TestAnothersHoldDoesNotTakeAnAgentPastItsCap`.

## Cost
Such an edit can get 429 although it names a hold.
