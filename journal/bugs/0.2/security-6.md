# security-6: one reader took every connection, and filled memory even when revoked

Found by an independent check of f9f5be0.

## How it showed
Unread answers to `/openapi.json` kept all of a node's connections, so no revocation arrived. A revoked reader's 100 old connections carried 24,000 open requests, and took a node to 1,070 MB.

## Cause
A connection that had once shown a credential left the strangers' limit for good, and its requests counted only if their route needed a credential, and only until the handler returned.

## Fix
Every connection and request counts, until its answer has left, against a valid credential or else against the strangers, whose oldest are closed to make room.
A credential has as many connections as open requests; further ones are strangers', and so are all of them once it has ended. They are not closed at once, since a proxy may share one among clients.
When every slot is taken, those in the last eighth are closed after 4 s.

## Tests
`TestReaderThatTakesEveryConnectionItCanIsRevoked`, `TestUnreadRequestsOnAReadersConnectionsStayWithinTheBudget` (the reproduction peaked at 338 MB), `TestTheLastSlotsAreNotKeptFromANewcomer`.

## Cost
A lock for each request outside the express lane. Over HTTP/2, each answer is flushed before it ends, which is one more frame, and short ones have no `Content-Length`. Not measured.
