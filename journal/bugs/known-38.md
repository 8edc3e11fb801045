# known-38: the audit log lost records (open in part)

## How it showed
A node that was killed lost its last 100 ms of reads. An act went on after half a second, though its record was not on disk. A cut-off site's records were lost with its disk.

## Cause
A read did not wait for its record, and nothing looked at whether an act's had been saved.

## Fix
Every record of a call is on disk before the first byte of its answer. An administrator's act, or a share, is refused if its record cannot be saved, unless it shuts someone out or repairs the cluster.

## Tests
`TestReadOutlivesAKillInTheAuditLog`, `TestActThatCannotBeRecordedIsNotDoneUnlessItShutsSomeoneOut`, `TestSaveSaysWhetherTheRecordIsOnDisk`.

## Cost
A name's first opening of a document in each hour waits for a sync, or for half a second if the disk hangs. Not measured.

## Tried and failed
A cut-off site's records are still lost with its disk (`TestBugAuditLogLosesAReadAtACutOffSiteWithItsDisk`). No fix is possible: promise 6 has it serve reads while it can reach no other disk.
Model calls stay out of the log, which never expires. Each is held on two sites' disks before it is made, and is in the ledger.

## Found by an independent check
A node whose disk took no records refused `drain`, which is just what its operator would want then. It now goes on, as `retire` and `override` do. `TestNodeWhoseDiskFailsCanBeDrainedAndRepaired`.
