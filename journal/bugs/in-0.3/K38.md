# K38: strangers' handshakes keep a new client waiting

**Open.** Known from the project's own documents and journal.

## How it shows
At some 2,500 connections a second, new clients wait.

## Cause
All hellos wait in one queue, and nothing is bounded by address.

## Fix
No fix was tried.

## Test
`TestBugAStrangersHandshakesKeepANewClientWaiting` is marked as expected to fail.
On virtual time, after 8 s of hellos at twice the node's rate, a new client does not get in within 5 s. Slow connections are not shown.
