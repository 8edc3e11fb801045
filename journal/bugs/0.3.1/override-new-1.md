# override-new-1: an override gives up the ledger rows that the last site had not copied (partly fixed)

[The earlier entry](../0.2/override-new-1.md) says how it showed, and why.

## Fix
The ledger was short, and did not say so. But a snapshot brings each day's total. So a shard that has given up records now ends that day's ledger with one row, without a document or an ID, for all that its other rows do not explain.
The ledger and the spend report add up to `spent` again. The row is worked out as they are read, so it needs no format, and also mends days from before this build.

## What is left
Whose those tokens were. Where the survivor had copied only a text's image, no disk has that, nor the IDs and verdicts.
Where it had copied a history, the IDs are looked up there, but no row is made from it. An edit there has a wall time, and not the pool's day, so near midnight or under a wrong clock the row would be a guess. That was not built.

## Tests
`TestALedgerAddsUpThoughAnOverrideGaveUpARow`. `TestBugARepeatedDecisionThatTheHistoryLacksTooIsRefused` shows a lost verdict.
