# clients-10: the TypeScript client's next read could lack its turn

Found by the table of operations and faults.

## How it showed
After `send`, a read at a site that is behind asked only for the version that was sent. That lacks what the turn itself records, such as comments made internal.

## Cause
The client took the `version` of every answer to include the write.

## Fix
After a turn, its next read is fresh.

## Cost
One round trip.

## Tests
`TestTheTypeScriptClient`, in internal/check/clients. That package runs each client's writes against a lost answer, a timeout, a late duplicate and a site that is behind, with security on and in node groups. A proxy plays the site that is behind. The routes come from OpenAPI, so a new one fails the test until every client has it or says that it lacks it.
The command's `confirm`, `place`, `remove` and `restore`, and the tools `move`, `add_paragraphs`, `check` and `rewrite`, are covered only through the Go calls for their routes.
