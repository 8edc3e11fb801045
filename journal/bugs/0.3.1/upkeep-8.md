# upkeep-8: the last edits that a restore gave up were cut, and not set aside

## How it showed
A tester started a node on its disk from before a restore. Of 12 edits that only it had, 5 were set aside. The other shards rejoined, and cut theirs without a word.

## Cause
A replica asked whether the new timeline keeps all that it has committed. A log that gets no more entries never records its last commits, so after a restart those looked uncommitted.

## Fix
After a restart, all that the disk holds counts, unless a later view of its own timeline has judged those entries, or it has promised to a view change of all three since, as it does if it takes part in the restore.

## Cost
A disk that returns after a restore or an override is set aside and refilled even if the entries that it alone has were never acknowledged.

## Test
`TestARestartedDiskKeepsTheEndOfItsLogsFromARestoreThatItTookNoPartIn`.
