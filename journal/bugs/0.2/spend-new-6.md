# spend-new-6: without security, a reservation under another name escaped `agent_limit`

## How it showed
A lead from a tester of the core, seen twice: an agent whose reservations had IDs that did not begin with its name spent more than its cap.

## Cause
A hold counts against its holder, whom the ID names. An edit that it covered counted against nobody else.

## Tried and undone
Where a document has an `agent_limit`, an edit could use only a hold that counted against its own author, and otherwise paid like any other.
A tester of that fix showed that it gave 429 to ordinary callers: without security the MCP tools reserve and edit under different names, and so does any edit with an `author`. The unused hold took the room that its edit needed.
That was worse than the bug, since without security a caller can take any name anyway. With security the two names are the same.

## Fix
One op ends the holder's hold and draws on the author's cap: a charge may name its author as a second spender. The hold still pays the pool and the document's cap, so the edit needs room only under its author's own.
The op says all that it means, so it commutes. A refund goes to the author, and an edit that is struck out still frees the holder.

## Tests
`TestAnothersHoldDoesNotTakeAnAgentPastItsCap` is the reproduction, and `TestAnothersHoldCoversAnEditAndGivesItsHolderTheRoomBack` is the case that undid the first fix.
`TestCapsAreExactWhoeversHoldAnEditUses` compares random runs at three sites with each agent's sum.
The two cases are also run on real processes: `TestAnEditThatAnothersHoldCoversCountsAgainstItsAuthorsCap`.

## Cost
17 bytes in such a charge. Where there is an `agent_limit`, it may wait a round trip for its author's room, as an edit with no hold would. If that does not come in time, the answer is 503.
The only covered edit that now gets 429 is one that its author's cap has no room for.
A build of format 9 cannot read such a charge. A tester of the fix showed that it stalled a shard in a rolling upgrade, so the format is now 10, and the two builds refuse each other.
