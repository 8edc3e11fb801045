# The age read current though a base of release 0.4 had lost rows

Status: fixed. Found by an independent check.

## How it showed
After a rolling upgrade, one shard's rows were deleted from every run. The age stayed at some seconds, and the restore failed.

## Cause
A clean restart went on with the old bases. Those do not count their pieces, so the node looked for none.

## Fix
A base with no count is shipped again. It costs one whole copy at each node's upgrade, during which the old base still serves, unwatched.

## Tests
`TestABaseOfRelease04IsShippedAgainOnce`.
