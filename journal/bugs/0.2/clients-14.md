# clients-14: after a failover, an export or a watch lacked the client's own edit

Found by an independent check of f9f5be0.

## How it showed

`exportWord` gave a file from a cut-off site, without an edit that the same client had just had acknowledged.

## Cause

Only plain reads and the review lists waited for the client's own writes.

## Fix

A Word file is now [always fresh](promises-2.md). In the TypeScript client, `describe` and the start of both watches wait for the client's writes, and the list of documents is read afresh after any. Creating, importing and setting a title count as writes.

## Tests

The first test of `web/browser/library.test.ts`, which failed before the fix. It now heals the cut after 5 s, since no site can be sure of a file until two can hear each other. Also "a watch does not start…" in `web/test/client.test.ts`.

## Cost

A client that has written makes a small read before each such request.

## Independent check

The first reproduction now ends without a file, since no two sites can hear each other. Its replacement heals the cut, and asserts the same of the file.
