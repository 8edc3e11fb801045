# silent-client-1: with TLS, the Go client never gave up a connection that had gone silent

Found by an independent check of the clients and connectors.

## How it showed

A proxy dropped all that an open connection carried, and let new ones through. `quillmesh watch` with one `--url` heard nothing for the 150 s of the test.

## Cause

Under HTTP/2 a request that runs out of patience ends only its stream. Each retry took the same connection, and kept it from being closed as idle.

## Fix

The client pings a connection that has been silent for its patience, and closes it if three times as long goes by with no answer. A patience of under 6 s counts as 6, so that is at least 24 s in all.
That allows for a node that is paused, and for a ping that queues behind a large request on a slow line. In the same case the watch now hears the edit after 24 s.

A node's own side needs no ping, since it sends no requests into a client's connection. See [silent-provider-1](silent-provider-1.md) for the connections that it opens to providers.

## Tests

`TestASilentConnectionIsReplaced`.

## Cost

A ping every 6 s on a connection that carries nothing else. A program that gives its own `Config.HTTP` must set its own pings.
