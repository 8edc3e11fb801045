# rescue-9: a full backup from a full disk had the newest texts, and not the wall round them

## How it showed
A tester filled the disk of one node of a group, raised a wall, and saved the site at that node. After a restore from that copy alone, the wall was gone.

## Cause
The shards come from their hosts, but walls, revocations and the audit log from the asked node's disk, which had refused them.

## Fix
A copy also has the walls, shares and revocations that are only in memory. A full node whose neighbours host shards refuses, since its audit log has stopped, and they can be asked.
A lone node still gives a copy, which may be the last.

## Cost
That refusal.

## Test
`TestACopyOfAFullDiskWithItsUnsavedRowsHasTheWholeList`, for the rows. The refusal was shown only by the tester's script.
