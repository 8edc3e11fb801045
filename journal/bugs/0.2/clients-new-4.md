# clients-new-4: two MCP tools and `budget` gave a cut-off site's old state with no mark

## How it showed
Found by a tester of the clients. At a site that was cut off, the tool `review` told an agent that nobody had objected, and `history` and `quillmesh budget` gave old facts.

## Cause
The routes say that they are stale, but these three dropped the mark.

## Fix
They pass it on, and `history` gives its version too.

## Tests
`TestEveryToolThatReadsSaysWhenItsSiteIsStale` goes through the server's own list of tools, so a new one cannot forget. `TestCommandsAtACutOffSiteMoveOnOrSayThatItIsStale` has the budget.

## Cost
None.
