# stalls-new-3: reads of old versions of many documents queued with no deadline, outside the memory budget

## How it showed
Found by a tester of the core. 72 documents had had 120,000 edits each, and one reader for each asked for its first version. All got 200, the slowest after 12 s.
The tester of the fix of [stalls-new-2](stalls-new-2.md) had seen twenty such readers take a node of 256 MiB to 277 MB.

## Cause
Old versions are kept in compact form. Whichever call first touched one decoded them, after the last look at the request's deadline, and the result counted against no share.

## Fix
Every route gets its text through `Node.ask`, which now has the decoding done before it returns. It takes room in a new share, `decoded`, until its last reader has gone, and then a turn in a fair queue.
A reader waits no longer than its deadline, even for a decoding that has begun, and then gets 503.

## Tried and failed
To take the room in the turn. The readers in the queue kept texts alive that had been put out of memory, and 60 of them took a node of 256 MB to 300. Now a reader that finds no room lets its text go, and asks again.

## Tests
`TestAReaderOfAnOldVersionWaitsForItsTurnOnlyUntilItIsDue`, `TestOldVersionsThatFillTheirRoomAreDecodedOneDocumentAtATime` and `TestAReadOfAnOldVersionCountsInTheBudget` (tag `long`).

The tester's 72 documents again, on six shared cores:

| | before | after |
| --- | --- | --- |
| 72 readers at once, in 8 GiB | all 200, the slowest after 14.8 s | 43 got 200 and 29 got 503, within 3.4 s |
| 60 readers of 24 documents for 12 s, in 256 MB | 387 MB; 129 served, within 11.5 s | 226 MB; 240 served and 130 refused, within 3.4 s |

## Cost
Readers that would have been served late get 503. With a small budget, fewer documents' old versions are read at once. One that is larger than the whole share is still decoded, alone.
