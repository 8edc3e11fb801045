# silent-provider-1: one silent connection to the provider swallowed every later model call, and each was charged in full

Found by an independent check of the clients and connectors.

## How it showed

A proxy dropped all that the node's one HTTP/2 connection to its provider carried, and let new connections through.
The 60 calls of the next 30 s hung, the provider heard none, and 1,205,540 tokens were charged for them.

## Cause

HTTP/2 sends every call into one connection, and nothing tested it. The waiting calls kept it from being closed as idle. The tests' stand-in speaks only HTTP/1.1.

The calls to the identity provider had the same mistake: a timeout ended only its stream, so the next sign-in took the same dead connection.

## Fix

Each model call has a new connection, by HTTP/2 if the provider offers that. A call whose own connection falls silent is still charged in full, since the provider may have it.
The check's case now has all 60 calls answered, and exact charges. Sign-on speaks only HTTP/1.1, whose connection is closed with a request that fails.

Three other ways lost:

- Pings. Every call that began before a ping had failed would still be charged, and a quicker ping would end all the running calls of a provider that is only slow.
- HTTP/1.1, with connections reused. A tester of that fix restarted the provider cleanly every 5 s, and 22 to 36 calls in 25 s were charged in full though it never took them. Only HTTP/2 says which those are.
- HTTP/1.1 with a new connection each time. That lost 24 and 29. The present fix lost none of 3,137.

The tester also used up a node's 1,024 descriptors with 600 calls, and its replica failed. A call now takes one of the slots that bound the clients' connections, or gets 503.
A tester of that had calls refused beside idle connections, which now make way. With 1,024 descriptors a node serves 224 calls at once, where it served 483.

## Tests

`TestASilentConnectionToTheProviderCostsOnlyOneCall`, `TestNoCallIsSentIntoAConnectionThatHasBeenIdle`, `TestAModelCallNeedsASlotForItsOwnConnection` and `TestASilentConnectionToTheProviderFailsOnlyOneRequest`.

## Cost

Every call waits for the handshakes of TCP and TLS, which are two round trips to the provider. Each open one takes a descriptor, and counts 80 KB where it counted 64.
A second tester measured about 90 KB, so that is a little too low, as 64 was for 75. A provider's clean stop cost that tester one call, where the old build lost 17 and 23.
