# audit-new-2: `drain` said that a node might be stopped while its neighbours lacked the audit log

## How it showed
Found by a tester of the operator's tools. Each site in turn was given a new node, and its old one was drained and stopped when the command said so. 829,553 of 962,005 audit records were lost.

## Cause
The fix of [audit-new-1](audit-new-1.md) had `backfilled` ask about the audit log only at the node that answers. For a drain, that is the one that leaves.
The alert `QuillmeshCopyIncomplete` did not ask about the log at all.

## Fix
A node says with each shard that it describes whether it lacks some of the log, and a site is `backfilled` only if none does. The alert also follows a new metric, `quillmesh_audit_log_incomplete`.

## Tests
`TestADrainIsNotDoneWhileANeighbourLacksTheAuditLog`, and a case in `deploy/alerts_test.yml`.

## Cost
A drain to a new node lasts until that has the whole log.
