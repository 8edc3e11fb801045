# clients-14: after a failover, an export or a watch lacked the client's own edit

## How it showed

`exportWord` gave a file from a cut-off site, without an edit that the same client had just had acknowledged.

## Cause

Only plain reads and the review lists waited for the client's own writes.

## Fix

In the TypeScript client, `exportWord`, `describe` and the start of both watches wait for them too. Creating, importing and setting a title count as writes.

## Tests

The first test of `web/browser/library.test.ts`, which failed before the fix, and "a watch does not start…" in `web/test/client.test.ts`.

## Cost

A client that has written makes a small read before each such request.
