# audit-release-1: an administrator's release of another's hold left no record

Found by a tester of the operator's tools.

## How it showed
`quillmesh release` freed an agent's hold, and the audit log had nothing of it, though it promises every act of an administrator.

## Cause
Routes are audited whole, and agents use this one for their own holds.

## Fix
The release of someone else's hold is recorded as `release_hold` before it is done, and its outcome after if it fails.

## Test
`TestReleasingAnothersHoldIsAudited`.

## Cost
One write to the disk for such a release, for which it waits half a second at most.
