# audit-new-6: audit records behind one that no disk has were not passed on

## How it showed
The author of the fix of [audit-new-3](audit-new-3.md) noted it, and a tester of that fix saw three sites answer with different logs. It takes a record that is lost on every disk.

## Cause
A node asked for each stream from its first missing record, and gave it only up to its own. Later records stayed on the disks that had them, and were served only there.
A gap that could be filled hid them too, for a moment: with seven damaged blocks at each site, one node answered without 95 records before it had them all.

## Fix
A node knows which spans of each stream it has, names them when it asks, and is sent all the others that its peer has. So one exchange with each node brings all that is on any disk, and a node answers only after that.

A site that is away may have the only copy. A node whose log was salvaged, or has a gap, therefore answers with `Quillmesh-Stale: true` until it has had an exchange with both other sites.

## Tests
`TestRecordsBehindOneThatNoDiskHasArePassedOn`, `TestAfterRandomDamageEachSitesFirstAnswerHasAllThatAnyDiskKept` and `TestASalvagedLogSaysThatItMayLackRecordsUntilItHasHeardEverySite`.

## Cost
An ask has one more field. Each start reads the keys of the records behind a gap.

## A restart after the salvage
The loss of a stream's last records leaves no gap, and at first only the start that salvaged the log knew of it. A node that was restarted while the only copy was still away answered without the mark.
The write that ends the salvage now adds a row, which is deleted once both other sites have sent all that they have. That costs one row, and one more write after a salvage.
Test: `TestALogThatLostItsLastRecordsRemembersThatUntilItHasHeardEverySite`.

A disk that kept no record at all is taken for an empty one, and answers without the mark once it has heard one other site.
