# K36: pipelined headers passed the memory budget

**Fixed for headers.** Known from the project's own documents and journal.

## How it showed
Ninety connections counted for 2.9 MB of a share of 4.2, and kept 6.9 MB alive.

## Cause
The bytes that came with a known client's request stopped counting with its header, though they could begin the next one.

## Fix
`net/http` sets a deadline once it has a header's first bytes. If it then reads again, the most that it can have read ahead is counted. If there is no room for that, the connection is closed, since those bytes are parsed already.

We weighed subtracting each request's length from the bytes read. TLS and optional spaces make that inexact, and any slack adds up over a run of requests.

## Cost
A header that comes in several pieces on a used connection counts for more while it arrives. If the share is full and its owner may keep no more, it is closed where it would have waited.

## What is left
Walls, shares, revocations and reported debts are still in no share, and several credentials can fill several shares at once. No fix was tried, and no test shows it.

## Tests
`TestPipelinedHeadersKeepToTheConnectionsShare` and `TestAPipelinedHeaderIsCountedAndAnsweredAndAnIdleConnectionIsNot`.
