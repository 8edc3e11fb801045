# connections-3: closed HTTP/2 connections stayed in memory for five minutes

## How it showed
After the fix of [connections-1](../0.2/connections-1.md), `TestUnreadRequestsOnAReadersConnectionsStayWithinTheBudget/valid` took a node of 512 MB to between 428 and 622 on starved cores, and to 260 on idle ones.

Starving was not the cause. It made the run long enough for loans to fall overdue, so the node closed connections and the clients dialled more.
100 clients that dial again after an error show it in 20 s. The heap then had the frame buffers of some 3,900 connections, while about 880 were open.

## Cause
When an HTTP/2 connection ends, `net/http` (Go 1.26) stops its idle timer and then closes its streams. Closing the last stream starts the timer again.
The timer holds the connection's buffers for frames, headers and TLS, some 60 KB here, for the whole `IdleTimeout`. The share had already lent those bytes again.
The same goes for a client that hangs up with a request open.

## Fix
The limiter takes over the server's `IdleTimeout`, with a timer that holds only the socket and stops when that closes. `net/http` has one setting for both protocols, so it does so for HTTP/1.1 too.

Not tried: a shorter timeout would still hold thousands of connections for each second of it, and counting closed connections until it passes would shut newcomers out.

One run of each:

| | before | after |
| --- | --- | --- |
| clients that dial again: live heap | 311 MB at 20 s | 131 MB at 40 s |
| the same: peak | 441 MB at 20 s | 336 MB at 20 s, 366 at 40 s |
| the test, built with `-race`, on one core: peak | 570 MB | 352 MB |

## Tests
`TestConnectionsClosedWithARequestOpenLeaveMemory`, in which none of 40 were freed before, and `TestOnlyIdleConnectionsTimeOut`.

## Cost
An HTTP/2 connection that has been idle for five minutes is closed without a GOAWAY, as one that makes way for others already was. An edit in the express lane pays nothing.
