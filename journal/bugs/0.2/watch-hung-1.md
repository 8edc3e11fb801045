# watch-hung-1: in Node.js 20 a watch hung for ever when its node died, and a Session stopped saving

Found by an independent check of the clients and connectors.

## How it showed

A node was killed while its TypeScript clients both watched and edited. In two runs, 10 of 12 watches never heard anything again, and 9 of 12 Sessions never saved what was typed afterwards.

## Cause

Another request failed first, and the move to the next site aborted the watch just as its socket closed. The `fetch` of Node.js 20 then never settles the read.
The timer for silence only aborted too, so nothing woke the watch.

## Fix

Every wait in `Link` ends on the signal itself: for the headers, a part of a stream, a file, or the body of a refusal. In the same case none of 18 clients hung.

## Tests

"… ends when its node is left, though fetch never settles the read" in `web/test/client.test.ts`, for a watch, a file and a refusal.

## Cost

One listener for each read, which is removed when the read ends.
