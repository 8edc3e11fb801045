# shift-1: an erased named version stayed readable for a day, or for ever

Found by a tester of the operator's tools. The fix of [rescue-5](rescue-5.md) caused it, and that of [papers-10](papers-10.md) was incomplete.

## How it showed
A named version's words had expired from the history. Over five minutes after it was erased, a reader still got them from its structure, at all three sites.

## Cause
Its origin went only in the next search for old history. That is once a day by default, and never if history is kept for ever.

## Fix
The erasure of a named version starts a search of its own, once it is on the disk. So does a start or a snapshot, in a shard with tombstones. It deletes the origins that no name keeps and from which no history goes on, and scrubs them from the files.
It asks no clock and no retention. If it has to leave a document out, as for a legal hold or for want of memory, it is repeated every 30 s.

## Cost
One pass over a shard's tombstones each time, and a reading of the named copies of each document that has an erased name and several origins.

## Test
`TestAnErasedNamesOriginGoesInMinutesWhateverTheRetention`.
