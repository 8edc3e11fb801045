# K28: a crowd of TLS handshakes lets nobody in

**Open.** Known from the project's own documents and journal.

## How it shows
One slow moment has clients dial by the thousand, and [nothing was acknowledged for up to 20 s](../../timed-returns.md).

## Cause
Hellos wait in one queue, and nothing reads a connection meanwhile. So the node does not see that a client has hung up, and comes to shake hands only with those who have gone.

## Fix
[Shedding in the handlers](../../starved-nodes.md) did not help. Dropping a hello that has waited for seconds has not been tried.

## Test
`TestBugACrowdOfHandshakesLetsNobodyIn` is marked as expected to fail.
On virtual time, clients dial at twice the rate that the node can answer, and wait 5 s. None of the last 400 gets in. The flapping of links is not shown.
