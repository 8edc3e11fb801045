# K31: on busy cores a start takes twice its limit

**Open.** Known from the project's own documents and journal.

## How it shows
[Starts took up to 5.8 s](../../measurements/late-answers.md) on a machine with no idle core.

## Cause
In part, a checkpoint is due by one shard's bytes of log, and nothing bounds what all 64 must replay. Decoding texts and the returning clients' handshakes add to it.

## Fix
[A shorter log](../../decisions/late-returns.md#the-loser-a-shorter-log) trimmed the worst starts, and cured nothing.

## Test
`TestBugAStartReplaysMoreThanABusyCoreCanInTime` is marked as expected to fail.
It counts the entries that one shard must replay, and prices 64 such shards at the measured 26 µs an entry: 8 s. It times no start, and does not show late answers.
Its factor of 64 is too high, as is the cause above: `checkpoint.ReplayBudget` keeps all of a node's logs together to about twice one shard's 4 MB. So the test shows only that entries are not counted. A better one must time a start.
