# known-38: the audit log lost records (open in part)

Found by an independent check of f9f5be0.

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

## An import that got no answer
The black-box check found it. Creating, importing, setting a title, naming a version, restoring one and reverting were recorded with their answers, so a node that died first left no record of an act that was done.
They are now recorded first, like an administrator's acts, and get 503 if that fails. `TestNoActIsDoneBeforeItsRecordIsOnDisk` tries every audited route that changes anything, and failed for those six.
The sync that followed each now comes before it, so on a slow disk an import can take up to 2 s longer. One that is refused leaves two records, where it left none.

## No fix is possible for the rest
A cut-off site's records are still lost with its disk (`TestUnfixableAuditLogLosesAReadAtACutOffSiteWithItsDisk`).
Take two runs in which a site is cut off and then loses its disk. In one, somebody reads there meanwhile, which promise 6 says must work. In the other nobody does.
No message has left the site, so every disk that remains is the same in both, and so is any log that they can give. It either lacks the read in the first, or makes one up in the second.
Only the reader knows, and cannot be made to tell. A site of several nodes does better: each record is also sent to the node's neighbours.

A record is sent to the other sites before its act is done, but the act does not wait for their answer. A site that is cut off between the two does not get the act out either.
Only one whose record was dropped on the way, and whose disk is lost before it is asked for again, within a second or two, leaves an act without a record. To wait would add a round trip to each, and was not built.

Model calls stay out of the log, which never expires. Each is held on two sites' disks before it is made, and is in the ledger.

## Found by an independent check
A node whose disk took no records refused `drain`, which is just what its operator would want then. It now goes on, as `retire` and `override` do. `TestNodeWhoseDiskFailsCanBeDrainedAndRepaired`.
