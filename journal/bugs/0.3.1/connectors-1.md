# connectors-1: after a restore, a running client could never read the document again

Found by a second tester of the clients.

## How it showed
Every read of the Go, TypeScript and MCP clients got 410, though their caller had named no version.

## Cause
A client asks for its own last version, and replaced that only after a success.

## Fix
If a version that the client added by itself is refused, it reads afresh. One that the caller named is still refused.

## Cost
One more request, after such a refusal.

## Tests
`TestAClientReadsOnAfterItsOwnVersionWasGivenUp`, and the test of the same name in `client.test.ts`.
