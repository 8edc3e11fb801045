# security-13: a credential for one document stopped all edits by filling the disks

Found by an independent check of f9f5be0.

This is also known-25.

## How it showed
With disks of 256 MB, 16 s of pastes brought all three to their reserve. After the revocation, another document's edits got 503 at every site.

## Cause
One test of free space served everybody.

## Fix
Each node adds up what each payer's edits have put on its disk, through any site, and the payloads that it pushed for edits that were then refused. A payer must leave that much above the reserve,
up to the size of the reserve. Images and indexes of history may take only half of that room. There is no fixed level, so a disk that something else has nearly filled still takes those who write little.

## Tests
`TestOneCredentialLeavesRoomOnTheDisksForOthers` is the reproduction. `TestAHeavyWriterAndItsImagesLeaveTheOthersRoom`, `TestADiskThatOthersHaveNearlyFilledTakesAnOrdinaryLoad`, `TestATallyStaysSmallAndKeepsItsHeavyNames`.

## Cost
A lone writer, such as a restore, is stopped up to 1 GiB sooner. On a disk that is nearly full, images and indexes stop sooner too. The sums are in memory, so a restart lets a heavy writer take half of what is left.
The audit log is still bounded only in its rate, at a record a second for each name and action.

## Tried and failed
Bounding only the edits. The index of the pasted document's history came 15 s later, and took all that had been left.

## Independent check
On disks of 256 MB, three floods with a restart of every node after each, and requests for the flooded document's history, left 104 MB. Another editor was never refused.
