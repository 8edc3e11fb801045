# Erased words stayed in a table after a backup

Status: fixed. Listed as N15.

## How it showed
Six minutes after an erasure the words were in a table, and `quillmesh_scrub_seconds` was 0.

## Cause
Pebble compacted by itself while a backup's snapshot was open, and so kept the value beside its deletion in one table of the last level. The scrub did wait for the snapshot. But `Compact` rewrites the last level only where a higher one overlaps it, and none did. Any `View` could do this, not only a backup's.

## Options

| | |
| --- | --- |
| Write a row at each end of the range | The report's suggestion. Not built: a flush may put the two rows in two tables, and each can sink alone without touching the tables between. |
| Write a row within each table's bounds | A table with one key has no room for another. |
| Views as iterators, which pin files and not keys | A slow backup would keep every file that it began with, and the memtables. |
| **Delete the range's range keys** | Taken. The store sets none, so this changes nothing. It spans the whole range, so whichever compaction carries it down rewrites every table that it overlaps. Older builds have the same Pebble, and read it. |

It costs one more commit in each scrub, and a rewrite of the shard's tables where there may have been none. Words that an earlier build left go with the shard's next erasure.

A very slow backup needed nothing new: it is broken off three and a half minutes after the scrub began, or once it has gone unread for a minute. With a store of 130 MB of text, read at 400 KB/s, the words were gone 213 s after the erasure.

## Test
`TestScrubReachesWhatACompactionKeptForAView`, on stores of 0.4 to 13 MB, with both kinds of deletion. All six seeds fail without the fix.
