# K38: strangers' handshakes kept a new client waiting

**Fixed for handshakes.** Known from the project's own documents and journal.

## How it showed
At some 2,500 connections a second, new clients waited.

## Cause
All hellos waited in one queue, whoever had sent them.

## Fix
Sources take turns: an IPv4 address, or an IPv6 network of 64 bits. Within one, [the newest goes first](K28.md) once a queue stands. So a client behind the same proxy as a flood has a chance at each try.

## What is left
Turns begin once a connection has been accepted, and about 4,000 a second are. Slow connections still leave a newcomer little time for each step, as the limits say. No flood from several addresses was run on real processes.

## Cost
A lock for each handshake.

## Tests
`TestAStrangersHandshakesKeepNoNewClientWaiting` and `TestAFloodOfHellosDelaysOnlyItsOwnSource`.
