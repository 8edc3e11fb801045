# connections-2: a stranger could make a node hold a megabyte for each HTTP/2 connection

## How it showed
Found by the author of an attempt at [connections-1](connections-1.md). 400 connections with no credential each sent most of one frame of 1 MB. In 2 s a node with a budget of 256 MB had 498.

## Cause
`net/http` takes frames of up to 1 MB unless it is told otherwise. It reads a whole frame before it looks at it, and keeps the buffer.

## Fix
The node takes frames of 16 KB, which is the protocol's default. A larger one ends its connection. The same attack now takes the node from 73 MB to 85.

## Test
`TestALargeFrameEndsItsConnectionUnread`.

## Cost
A large body over HTTP/2 may come in more frames. That was not measured.
