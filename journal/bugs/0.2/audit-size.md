# audit-size: one client could fill every disk through the audit log

## How it showed
By reading, when an independent check listed what bounds each route. On the log's own rig, one name that kept to its rate then filled all three disks.

## Cause
Only the rate was bounded: one record a second, for each name, action and node. Every node keeps every record for ever, and none looked at the room on its disk.
An editor has about ten actions. With three nodes that is 2.6 million records a day, of about 250 bytes before compression.

## Fix
The rule for edits now holds for records. Beyond its first megabyte, a name must leave as much room above the reserve as it has taken at that node.
After that its acts get 503, so that none is done without a record. Reads, and acts that shut someone out or repair the cluster, go on and are counted, in one line an hour.

## Tests
`TestOneNameCannotFillTheDisksAndWhatItDoesIsStillCounted`.

## Cost
Such a name's reads are no longer listed one by one, and a node that is killed loses up to an hour of their count.
As with edits, a node forgets who has taken what when it restarts. The hourly lines go on for as long as the client does: about 200 KB a day, at three nodes.

## What the fix brought in
A tester of the fix found that such a name could no longer erase, which is how room is made, nor place a legal hold or lower the limit. Those acts, which are the administrators', are now recorded and done all the same.
