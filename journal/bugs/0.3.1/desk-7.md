# desk-7: an export hung at a frozen node

Found by a tester, with the TypeScript client on three real nodes. 0.3 has it too.

## How it showed
It waited for two minutes, in spite of its signal.

## Cause
A file had no limit on silence, and the signal did not reach its attempt.

## Fix
The signal ends the attempt. While a node writes the file, the client asks its `/healthz`, and goes to another if that is silent.

## Cost
One small request in every 2 s of waiting.

## Tests
`web/test/client.test.ts`.
