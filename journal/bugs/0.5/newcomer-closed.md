# newcomer-closed: a busy node closed a connection whose request it had read

Status: fixed for a first request that comes in one short read. Found by CI, on a crowded machine.

**How it showed.** Beside 8,000 headers of many lines, two of 32 newcomers in `TestACrowdOfConnectionsKeepsToTheBudgetAndShutsNobodyOut` got no answer, and their connections were closed.

**Cause.** A loan's clock ran while the node parsed a first request. At 256 MB a loan lasts half a second, and a node whose cores are parsing the crowd's headers can take longer. This is from reading, and from the staged test: the run that failed was not traced.

**Fix.** A loan does not fall due while a short first read is being parsed, and begins afresh with that request. The node's time over the later steps of a TLS handshake still counts.

**Test.** `TestTheTimeThatANodeTakesOverAFirstRequestIsNotHeldAgainstItsClient`.

**Cost.** One atomic load for each read, and an atomic store for each read of a header.
