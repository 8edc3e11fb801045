# shift-5: the override that `status` advised did nothing

Found by a tester of the operator's tools. Release 0.3 has it too.

## How it showed
Two sites had lost disks. At one of them, `status` advised an override of that very site. The command succeeded there, and writes went on waiting.

## Cause
A node takes its own site's name only as an order to move that site's shards. The advice named the first bad site, and no node.

## Fix
At a site with a bad disk, the advice has the `--url` of a node at the good site. If all three are bad, it names another site than its own.

## Cost
None.

## Test
`TestASiteWithABadDiskAdvisesAnOverrideAtTheGoodOne`.
