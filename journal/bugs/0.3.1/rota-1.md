# rota-1: a node group in mid-upgrade confirms no wall

**[Fixed in 0.4](../0.4/rota-1.md).** Found by an independent tester, on real processes. No fix was tried.

## How it showed
While a node group has both builds and guarded edits go on, a wall or a revocation is enforced, but gets 503. Send it again after the upgrade.

## Cause
Caused by our fix. `finishShuttingOut` asks this site's host for its decisions, and one of 0.3 lacks that call. It should ask the host that reported the shard.
