# shift-6: a site with a full disk said that it held a full copy

Found by a tester of the operator's tools. Release 0.3 has it too.

## How it showed
It had been retired, and lacked a document. The other sites called its node `draining`, with no word of a disk.

## Cause
Its replicas write nothing, so they stay in their last view, in which they were whole. And `status` had one word for both reasons why a node wants no shards.

## Fix
A site holds no full copy while one of its hosts has a full, failing or hung disk. Every node's `status` says that of such a node, and has `failing` in its JSON.

## Cost
None. `MEMBERS` at that site still shows the last view that it entered.

## Test
`TestASiteWhoseDiskHangsIsCalledFailingAndHoldsNoFullCopy`.
