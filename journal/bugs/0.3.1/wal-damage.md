# wal-damage: damage in the write-ahead log read as a torn end

## How it showed
An independent reading of what we assume of Pebble, and then a run: one changed byte, with 53 synced commits behind it, was not reported. After a reboot that is an old disk which nothing marks.

## Cause
Pebble calls a bad record damage only if a later one claims that its place had been synced. That claim falls behind with each large commit, and a new store's first log makes none.

## Fix
Each commit's link now names a commit that had been synced when it was written. Before Pebble opens the store, the newest log is read by its checksums. If a commit is missing that a later one calls synced, the store is damaged, and is salvaged as such.

Calling it damage whenever sound records lie well past a bad one needs no new field. But a power cut may keep any sectors of the last write, and a salvage of a damaged log keeps no shard. One cut could then blank several sites.

## Cost
About three bytes a commit, and one more reading of one log at a start. An earlier build skips the field, and its own logs are judged as before.
Damage to the very last sync still reads as a torn end, since nothing follows it. A running node commits every second.

## Test
`TestOneBadByteInTheWALLosesNoCommitUnnoticedButTheLast`. `TestTornAndReorderedSectorsLoseNoAcknowledgedCommit` shows that a power cut is not taken for damage.
