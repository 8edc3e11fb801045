# A claim that nobody had heard displaced working hosts

Status: fixed. Found by an independent check.

**How it showed.** A node crashed as it claimed a dead neighbour's shards, and the neighbour returned. When the node started again, those shards stopped. With two such nodes they waited for an override (`one-wipe-waits`).

**Cause.** A saved claim stayed valid for ever, and none of the conditions of a takeover was checked again.

**Fix.** A node that starts forgets its claims under which no replica has promised anything. One that was heard comes back with the gossip. Such a replica can still lack the mark of a stand-in, so the known issue stays for that case.

**Test.** `TestAClaimThatNobodyHeardDisplacesNoHostLater`.

**Cost.** None that we know of.
