# An independent check of the carry, and of disks that are set aside

## The carry could pass a cap

A member answers for an absent site, and its room counts that site's draws. Once bounds were carried, a site that returned could be granted room while that member was still in the old round.
A hold that it then ended was room for both: **121 tokens under a cap of 100**. One late note is enough. Now an account's allowances end once any site that it answers for has joined for itself.

It was found by reading. The walks and the simulator had missed it, since they seldom leave a round open for long. A new walk does, and passed the cap in about one seed of eight before the mend.

| with the mend | |
| --- | --- |
| the new walk, and the old one | 4,000 seeds each: no cap is passed, and what is left can be spent |
| shards of any moments | 800 seeds pass |
| `TestCapsUnderFaults` | 1,500 fresh seeds: no cap is passed. One failed, by a fault of the oracle (below) |
| three sites of two real nodes, twice | 10 kills and 10 cuts of a site in all, 11,474 requests. Each acknowledged edit is in the ledger once, and no cap is passed. 21 of 22 caps were spent to the last token under the faults, and the other to 99.7%, and then whole |
| the tests of caps on three real nodes | pass, twice |

Of those requests 18% got 503, and 5% no answer. That includes all that were sent to a dead or cut-off node. Those runs had no holds, so the mended case itself is shown only in the model.

By reading, we found nothing in rounds of two granters, changed caps, past days, new timelines or `kv.ScanOnce`. A provider's overrun stays hidden from the granter until its whole shard has reported.

The debt that was never paid after the clocks had gone back is mended: seeds 880000014 and 42 of `TestCapsUnderFaults` pass. The test of revived debts now has such days too.

Seed 772000151 said that a call which held 1 token was charged 4. Its debt of 1 was still open, since a clock had been ahead, and so was a plain hold of 4 under the same ID.
The audit took the hold for the debt, and now reads only debts. That change has had no second reader.

## The oracle for `set-aside-1`

The argument holds: two runs leave the same disks, and only one has lost an edit. But the first rule that excused the stop was wider than the argument. We staged three cases, and it excused each:

| | |
| --- | --- |
| a view that never opened began with an acknowledged edit, which is lost | A real loss. Only the final audit was left to see it |
| a view on the disk's own timeline has judged its edit | A stop would be needless |
| the disk has promised to begin a timeline | A stop would be needless |

It now excuses none (`TestTheRandomRunsExcuseNoNeedlessStopAndNoLoss`), and the seeds that called for it still pass.
It still counts any restart of another site as perhaps on an old copy, even one with its seal.

We read `wasPassedBy` for old copies, successors, seals and overrides, and found no way to drop an acknowledged edit. In 300 drawn runs an edit was acknowledged in a view of three, which the third site had not installed in 145.
Empty and old disks, overrides and wrong clocks followed. The first disk was then set aside (152), waited (50) or found its edit kept (98). That is weak evidence: a weakened rule gave the same figures.

The runs with followers may now refill a copy that erased on hearsay. That is the rule of the other runs that erase, and holds only once a client has asked for an erasure. We only read it.

## Backups

`backup-twin-1` is [closed](../decisions/continuous-backups.md#a-copy-by-hand-at-one-site-backup-twin-1). Its test has 32 orders of events, each of which fails without the mend. It was not tried on real processes, and has had no independent check.
