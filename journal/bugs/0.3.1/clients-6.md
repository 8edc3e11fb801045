# clients-6: MCP said that a comment was internal, and it went out

Found by a tester of the clients.

## How it showed
An agent reworded a comment as internal, shared it, and made the first call again. That succeeded, and the default export had the comment. Likewise, a comment that was made again after its deletion got an ID, and did not exist.

## Cause
A tool's ID comes from its content, so "once more" passes for a retry.

## Fix
`amend_comment`, and a repeated `comment`, succeed only if a fresh list has the comment as it was asked for. Otherwise they give `changed`, and say what to do.
Demanding `revision` would break agents that leave it out, and would not help one that gives the old one again.

## Cost
One list of the comments for each amendment.

## Test
The steps of comments in `mcp_test.go`. Its late retry still changes nothing, and is now also told so.
