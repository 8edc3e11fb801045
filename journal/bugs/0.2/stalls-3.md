# stalls-3: a lost snapshot was not sent again for 5 s, and on a flapping link for up to 160 s

Found by an independent check of f9f5be0.

## How it showed
After one reset a site was identical in 5.5 s, and after six in 40 s.

## Cause
The donor ignored the reminders of a request that it had served, and the wait for a new attempt doubled with every attempt of any kind.

## Fix
A snapshot is waited for as chunks are ([stalls-2](stalls-2.md)). A small one is lost with its connection, so its donor answers a reminder again.

## Tests
`TestALostSnapshotIsSentAgainInTime` and `TestSixLostSnapshotsLeaveNoLongerWait` (the reproductions; tag `long`): each snapshot left within 0.9 s of its heal. The scenario `snapshots-are-lost`.

## Cost
A reminder that crosses a small snapshot costs its donor one more checkpoint. A donor that sends nothing for 1.4 s has the other site asked too.

## Independent check
By reading only. A snapshot from an earlier attempt is still accepted, so a slow donor costs repeats and cannot starve its asker.
